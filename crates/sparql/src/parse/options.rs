//! Options that other stores read in comments and unused prefixes. Those that would change the answer are refused.
//! Hints about speed are left alone.

/// Why one of these `comments` cannot be ignored.
pub(super) fn refusal_of_comments(comments: &str) -> Option<&'static str> {
    comments.split(['\n', '\r']).find_map(|line| {
        let mut words = line.trim_start().strip_prefix("#pragma")?.split_whitespace();
        match (words.next()?, words.next()?) {
            ("reasoning", value) if !["off", "false"].iter().any(|it| value.eq_ignore_ascii_case(it)) => {
                Some("`#pragma reasoning` is an option of Stardog; leave it out, and send infer=true")
            }
            ("describe.strategy", _) => {
                Some("`#pragma describe.strategy` is an option of Stardog; use CONSTRUCT")
            }
            _ => None,
        }
    })
}

/// Why the declaration of this `prefix` cannot be ignored.
pub(super) fn refusal_of_prefix(prefix: &str) -> Option<&'static str> {
    let option = prefix.strip_prefix("franzOption_")?.to_ascii_lowercase();
    ["dataset", "attributes", "entail", "infer", "reason"].iter().any(|it| option.contains(it)).then_some(
        "this prefix is an option of AllegroGraph that is not supported. Leave it out; for the union of all graphs, \
         send union-default-graph=true",
    )
}
