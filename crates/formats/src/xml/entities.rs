//! [Entities](https://www.w3.org/TR/xml/#sec-references): their declarations in the DTD, and references to them.
//!
//! Nothing outside the document is ever read. A DTD that would change the document in a way that is not
//! followed here, through parameter entities or default attributes, is refused.

use std::collections::HashMap;
use std::io::Read;
use std::rc::Rc;

use hexad_model::Result;

use super::input::Input;
use super::{ENTRY_BYTES, is_space};

/// How deeply entities may refer to entities. This also ends one that refers to itself.
pub(super) const DEPTH_MAX: usize = 32;
pub(super) const TOO_DEEP: &str = "an entity refers to itself, or entities are nested too deeply";
/// Following a reference takes about as long as copying this many bytes, even if its entity is empty.
const REFERENCE_WORK_BYTES: usize = 128;

/// What the DTD declares.
#[derive(Default)]
pub(super) struct Entities {
    /// The replacement text of each general entity. An external one has none.
    texts: HashMap<String, Option<Rc<str>>>,
    /// By element and then by attribute, whether the attribute's type is another than `CDATA`.
    tokenized: HashMap<String, HashMap<String, bool>>,
}

pub(super) enum Replacement {
    Character(char),
    /// It may hold further references, and markup.
    Text(Rc<str>),
}

impl Entities {
    /// `doctype` is what stands between `<!DOCTYPE` and its `>`.
    pub fn declare(&mut self, doctype: &str, input: &mut Input<'_, impl Read>) -> Result<()> {
        let Some((_, mut rest)) = split_outside_quotes(doctype, '[') else { return Ok(()) };
        loop {
            rest = rest.trim_start_matches(is_space);
            if rest.starts_with(']') {
                return Ok(());
            }
            if rest.starts_with('%') {
                return Err(input.error("parameter entities are not supported"));
            }
            let split = match rest {
                _ if rest.starts_with("<!--") => rest[4..].split_once("-->").map(|(_, rest)| ("", rest)),
                _ if rest.starts_with("<?") => rest.split_once("?>"),
                _ if rest.starts_with("<!") => split_outside_quotes(rest, '>'),
                _ => None,
            };
            let declaration;
            (declaration, rest) = split.ok_or_else(|| input.error("the DTD is malformed"))?;
            if let Some(entity) = declaration.strip_prefix("<!ENTITY") {
                self.declare_entity(entity.trim_matches(is_space), input)?;
            } else if let Some(list) = declaration.strip_prefix("<!ATTLIST") {
                self.declare_attributes(list, input)?;
            }
        }
    }

    fn declare_attributes(&mut self, list: &str, input: &mut Input<'_, impl Read>) -> Result<()> {
        if list.contains(['"', '\'']) {
            return Err(input.error("default values of attributes, declared in the DTD, are not supported"));
        }
        let (element, rest) = list.trim_start().split_once(is_space).unwrap_or_default();
        input.meter.hold(element.len() + ENTRY_BYTES)?;
        let attributes = self.tokenized.entry(element.to_owned()).or_default();
        // Each attribute has a name and a type, and ends in `#IMPLIED` or `#REQUIRED`.
        for (index, definition) in rest.split('#').enumerate() {
            let mut words = definition.split_ascii_whitespace().skip(usize::from(index > 0));
            if let (Some(name), Some(kind)) = (words.next(), words.next()) {
                input.meter.hold(name.len() + ENTRY_BYTES)?;
                attributes.entry(name.to_owned()).or_insert(kind != "CDATA");
            }
        }
        Ok(())
    }

    /// Whether an attribute's value is a list of tokens, whose surplus spaces are dropped.
    pub fn is_tokenized(&self, element: &str, attribute: &str) -> bool {
        self.tokenized.get(element).and_then(|attributes| attributes.get(attribute)) == Some(&true)
    }

    fn declare_entity(&mut self, declaration: &str, input: &mut Input<'_, impl Read>) -> Result<()> {
        const MALFORMED: &str = "an entity's declaration is malformed";
        let (name, definition) = declaration.split_once(is_space).ok_or_else(|| input.error(MALFORMED))?;
        // A parameter entity has no effect until it is used. Of two declarations, the first counts.
        if name == "%" || self.texts.contains_key(name) {
            return Ok(());
        }
        input.meter.hold(declaration.len() + ENTRY_BYTES)?;
        let definition = definition.trim_start_matches(is_space);
        if definition.starts_with("SYSTEM") || definition.starts_with("PUBLIC") {
            self.texts.insert(name.to_owned(), None);
            return Ok(());
        }
        let unquoted =
            |quote| definition.strip_prefix(quote)?.strip_suffix(quote).filter(|it| !it.contains(quote));
        let mut rest = unquoted('"').or_else(|| unquoted('\'')).ok_or_else(|| input.error(MALFORMED))?;
        // References to characters are replaced now, and those to entities where the entity is used.
        let mut text = String::new();
        while let Some((before, after)) = rest.split_once("&#") {
            let (number, after) = after.split_once(';').ok_or_else(|| input.error(MALFORMED))?;
            text.push_str(before);
            text.push(character(number).ok_or_else(|| input.error(MALFORMED))?);
            rest = after;
        }
        self.texts.insert(name.to_owned(), Some((text + rest).into()));
        Ok(())
    }

    /// What `&name;` stands for.
    pub fn resolve(&self, name: &str, input: &mut Input<'_, impl Read>) -> Result<Replacement> {
        let character = match name {
            "lt" => '<',
            "gt" => '>',
            "amp" => '&',
            "apos" => '\'',
            "quot" => '"',
            _ if name.starts_with('#') => character(&name[1..])
                .or_else(|| {
                    input.has_replaced = input.takes_any_character;
                    input.takes_any_character.then_some(char::REPLACEMENT_CHARACTER)
                })
                .ok_or_else(|| input.error(format!("&{name}; is not a character of XML")))?,
            _ => {
                let text = match self.texts.get(name) {
                    Some(Some(text)) => text.clone(),
                    Some(None) => {
                        return Err(input.error(format!("the entity {name} is external, and is not read")));
                    }
                    None => return Err(input.error(format!("the entity {name} is not declared"))),
                };
                input.meter.work(text.len() + REFERENCE_WORK_BYTES)?;
                return Ok(Replacement::Text(text));
            }
        };
        Ok(Replacement::Character(character))
    }

    /// Appends an attribute's [normalized value](https://www.w3.org/TR/xml/#AVNormalize) to `value`.
    pub fn expand_attribute(
        &self,
        mut rest: &str,
        depth: usize,
        value: &mut String,
        input: &mut Input<'_, impl Read>,
    ) -> Result<()> {
        if depth > DEPTH_MAX {
            return Err(input.error(TOO_DEEP));
        }
        // The string grows by doubling.
        input.meter.hold_briefly(2 * (value.len() + rest.len()))?;
        while let Some(position) = rest.bytes().position(|byte| matches!(byte, b'&' | b'<' | ..b' ')) {
            value.push_str(&rest[..position]);
            let special = rest.as_bytes()[position];
            rest = &rest[position + 1..];
            match special {
                b'<' => return Err(input.error("an attribute's value cannot hold <")),
                b'&' => {
                    let name;
                    (name, rest) =
                        rest.split_once(';').ok_or_else(|| input.error("& must be written &amp;"))?;
                    match self.resolve(name, input)? {
                        Replacement::Character(character) => value.push(character),
                        Replacement::Text(text) => self.expand_attribute(&text, depth + 1, value, input)?,
                    }
                }
                b'\t' | b'\n' | b'\r' => value.push(' '),
                control => value.push(control.into()),
            }
        }
        value.push_str(rest);
        Ok(())
    }
}

/// The character with a number such as `10` or `xA`. Control characters are allowed, as in XML 1.1.
fn character(number: &str) -> Option<char> {
    let (digits, radix) = number.strip_prefix('x').map_or((number, 10), |digits| (digits, 16));
    let code = u32::from_str_radix(digits, radix).ok().filter(|_| !digits.starts_with('+'))?;
    char::from_u32(code).filter(|character| !matches!(character, '\0' | '\u{FFFE}' | '\u{FFFF}'))
}

fn split_outside_quotes(text: &str, separator: char) -> Option<(&str, &str)> {
    let mut open_quote = None;
    text.split_once(|character| {
        match open_quote {
            None if matches!(character, '"' | '\'') => open_quote = Some(character),
            Some(quote) if quote == character => open_quote = None,
            _ => {}
        }
        open_quote.is_none() && character == separator
    })
}
