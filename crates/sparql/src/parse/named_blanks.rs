//! Turns the blank nodes of a pattern's text into variables, so that an endpoint says what they matched.

use std::collections::HashMap;

use hexad_model::Result;

use super::token::{Kind, Token, Tokens};

/// `pattern` is a [`service_text`](super::service_text) of triple patterns alone. It gives the new text and the names of
/// the new variables, which are `stem` and a number.
pub fn name_blank_nodes(pattern: &str, stem: &str) -> Result<(String, Vec<String>)> {
    let ends_statement = |token: Token<'_>| token.kind == Kind::End || token.is_any(&[".", "{", "}"]);
    let (mut tokens, mut names) = (Tokens::new(pattern), Vec::new());
    let mut new_variable = || {
        names.push(format!("{stem}{}", names.len()));
        format!(" ?{} ", names[names.len() - 1])
    };
    // `outer` has the text before each open `[`. `moved` has the triples of closed ones, until the statement's end.
    let (mut text, mut outer, mut moved) = (String::new(), Vec::new(), String::new());
    let (mut labels, mut previous_end, mut is_subject) = (HashMap::new(), 0, true);
    loop {
        let token = tokens.next()?;
        if ends_statement(token) {
            text += &std::mem::take(&mut moved);
        }
        if token.kind == Kind::End {
            return Ok((text, names));
        } else if token.kind == Kind::Blank {
            text += labels.entry(token.text).or_insert_with(&mut new_variable).as_str();
        } else if token.is("[") && tokens.peek()?.is("]") {
            text += &new_variable();
            (previous_end, is_subject) = (tokens.next()?.at + "]".len(), false);
            continue;
        } else if token.is("[") {
            outer.push((std::mem::take(&mut text), is_subject));
        } else if let Some((before, was_subject)) = outer.pop_if(|_| token.is("]")) {
            let (variable, inside) = (new_variable(), std::mem::replace(&mut text, before));
            text += &variable;
            match (was_subject, ends_statement(tokens.peek()?)) {
                (true, true) => text.extend([&inside, " "]),
                (true, false) => text.extend([&inside, " .", &variable]),
                (false, _) => moved.extend([" .", &variable, &inside, " "]),
            }
        } else if token.is(";") && (ends_statement(tokens.peek()?) || tokens.peek()?.is_any(&[";", "]"])) {
            // It is left out, since Virtuoso refuses one before a dot.
            text.push(' ');
        } else {
            text += &pattern[previous_end..token.at + token.text.len()];
        }
        (previous_end, is_subject) = (token.at + token.text.len(), ends_statement(token));
    }
}
