//! Writes the content of an element as [exclusive canonical XML](https://www.w3.org/TR/xml-exc-c14n/), with
//! comments. That is the text of an `rdf:XMLLiteral`.

use std::collections::BTreeMap;

use hexad_model::Result;

use super::{ENTRY_BYTES, Element, Event, Namespaces, is_space};
use crate::meter::Meter;

/// The longest escape, `&quot;`, for one byte.
const ESCAPED_BYTES_MAX: usize = 6;

#[derive(Default)]
pub(crate) struct Canonical {
    pub text: String,
    /// The declarations that have been written and are still in scope.
    written: Namespaces,
    open_names: Vec<String>,
    /// What has been counted for the above. The owner releases it.
    pub held_bytes: usize,
}

impl Canonical {
    /// Whether an end tag would close an element of the literal, and not the one around it.
    pub fn is_inside_element(&self) -> bool {
        !self.open_names.is_empty()
    }

    pub fn write(&mut self, event: Event, meter: &mut Meter<'_>) -> Result<()> {
        match event {
            Event::Start(element) => self.start(element, meter),
            Event::End => {
                self.written.leave();
                let name = self.open_names.pop().unwrap_or_default();
                self.push(["</", &name, ">"], meter)
            }
            Event::Text(text) => self.push_escaped(&text, false, meter),
            Event::Comment(text) => self.push(["<!--", &text, "-->"], meter),
            Event::Instruction(text) => {
                let (target, data) = text.split_once(is_space).unwrap_or((&text, ""));
                let data = data.trim_start_matches(is_space);
                self.push(["<?", target, if data.is_empty() { "" } else { " " }, data, "?>"], meter)
            }
        }
    }

    fn start(&mut self, element: Element, meter: &mut Meter<'_>) -> Result<()> {
        let Element { name, attributes } = element;
        self.push(["<", &name.qualified], meter)?;
        // Only the namespaces that this tag uses are declared, in the order of their prefixes.
        let prefixed = attributes.iter().map(|(name, _)| name).filter(|name| !name.prefix().is_empty());
        let used: BTreeMap<_, _> =
            prefixed.chain([&name]).map(|name| (name.prefix(), &name.namespace)).collect();
        self.written.enter();
        for (prefix, namespace) in used {
            if self.written.get(prefix).as_ref() != Some(namespace) {
                self.hold(ENTRY_BYTES, meter)?;
                self.written.declare(prefix, namespace.clone());
                self.push([" xmlns", if prefix.is_empty() { "" } else { ":" }, prefix], meter)?;
                self.push_value(namespace, meter)?;
            }
        }
        for (name, value) in &attributes {
            self.push([" ", &name.qualified], meter)?;
            self.push_value(value, meter)?;
        }
        self.open_names.push(name.qualified);
        self.push([">"], meter)
    }

    fn push_value(&mut self, value: &str, meter: &mut Meter<'_>) -> Result<()> {
        self.push(["=\""], meter)?;
        self.push_escaped(value, true, meter)?;
        self.push(["\""], meter)
    }

    fn push_escaped(&mut self, text: &str, is_value: bool, meter: &mut Meter<'_>) -> Result<()> {
        let escape = |character| match (character, is_value) {
            ('&', _) => Some("&amp;"),
            ('<', _) => Some("&lt;"),
            ('\r', _) => Some("&#xD;"),
            ('>', false) => Some("&gt;"),
            ('"', true) => Some("&quot;"),
            ('\t', true) => Some("&#x9;"),
            ('\n', true) => Some("&#xA;"),
            _ => None,
        };
        self.hold(text.len() + ESCAPED_BYTES_MAX * text.chars().filter_map(escape).count(), meter)?;
        for character in text.chars() {
            match escape(character) {
                Some(escaped) => self.text.push_str(escaped),
                None => self.text.push(character),
            }
        }
        Ok(())
    }

    fn push<const N: usize>(&mut self, pieces: [&str; N], meter: &mut Meter<'_>) -> Result<()> {
        self.hold(pieces.iter().map(|piece| piece.len()).sum(), meter)?;
        self.text.extend(pieces);
        Ok(())
    }

    /// Twice, because the text grows by doubling.
    fn hold(&mut self, bytes: usize, meter: &mut Meter<'_>) -> Result<()> {
        self.held_bytes += 2 * bytes;
        meter.hold(2 * bytes)
    }
}
