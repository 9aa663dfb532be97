//! Words, as search sees them. The index and the query use this one definition.
//!
//! `words` cuts a text and folds its case and accents. `search` says which texts have some words, and how well they fit.
//! `spelling` puts the exact name first among those that fit fully.
//! `names` adds phrases, alternatives and other spellings.
//! `clue` is for filters such as `CONTAINS`, which know nothing of words.

mod clue;
mod lucene;
mod names;
mod search;
mod spelling;
mod unspaced;
mod words;

pub use clue::{Clue, Seeker, Stride};
pub use lucene::plain_words;
pub use names::Names;
pub use search::{SCORE_DIGITS, Search, SearchError, Word, words_within};
pub use spelling::Spelling;
pub use words::{WORDS_VERSION, Words};
