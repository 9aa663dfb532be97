//! Makes a failing case small enough to read, by dropping whatever it can fail without.

use oxrdf::{Dataset, Quad};

/// Runs of words up to this long are tried.
const RUN_WORDS_MAX: usize = 60;

/// `fails` says whether a request still shows the fault on some data.
pub fn shrink(
    text: &str,
    store: &Dataset,
    mut fails: impl FnMut(&str, &Dataset) -> bool,
) -> (String, Dataset) {
    let mut words: Vec<&str> = text.split_whitespace().collect();
    let mut quads: Vec<Quad> = store.iter().map(|quad| quad.into_owned()).collect();
    for _ in 0..2 {
        let store: Dataset = quads.iter().collect();
        let is_balanced = |run: &[&str]| {
            let count =
                |brackets: [char; 2]| run.iter().map(|word| word.matches(brackets).count()).sum::<usize>();
            count(['(', '{']) == count([')', '}'])
        };
        for length in (1..=RUN_WORDS_MAX).rev() {
            drop_runs(&mut words, length, 1, |rest| is_balanced(rest) && fails(&rest.join(" "), &store));
        }
        let text = words.join(" ");
        for length in (0..10).rev().map(|power| 1 << power) {
            drop_runs(&mut quads, length, length, |rest| fails(&text, &rest.iter().collect()));
        }
    }
    (words.join(" "), quads.iter().collect())
}

fn drop_runs<T: Clone>(
    items: &mut Vec<T>,
    length: usize,
    stride: usize,
    mut fails: impl FnMut(&[T]) -> bool,
) {
    let mut start = 0;
    while start + length <= items.len() {
        let rest = [&items[..start], &items[start + length..]].concat();
        if fails(&rest) {
            *items = rest;
        } else {
            start += stride;
        }
    }
}
