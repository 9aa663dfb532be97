//! Words, as search sees them. The index and the query use this one definition.
//!
//! `words` cuts a text and folds its case and accents. `search` says which texts have some words, and how well they fit.

mod search;
mod words;

pub use search::{SCORE_DIGITS, Search, SearchError, Word};
pub use words::{WORDS_VERSION, Words};
