//! The formats on offer, and [content negotiation](https://www.rfc-editor.org/rfc/rfc9110#name-accept).

use hexad_tables::FrameFormat;

use super::Shape;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Json,
    Xml,
    Csv,
    Tsv,
    Turtle,
    NTriples,
    NQuads,
    TriG,
    RdfXml,
    JsonLd,
    Frame(FrameFormat),
}

impl Format {
    /// The formats that can hold an answer of this shape, the preferred one first.
    pub fn offers(shape: &Shape) -> &'static [Self] {
        match shape {
            Shape::Solutions(_) => &[
                Self::Json,
                Self::Xml,
                Self::Tsv,
                Self::Csv,
                Self::Frame(FrameFormat::Arrow),
                Self::Frame(FrameFormat::Parquet),
            ],
            Shape::Boolean => &[Self::Json, Self::Xml, Self::Tsv, Self::Csv],
            Shape::Triples => {
                &[Self::Turtle, Self::NTriples, Self::RdfXml, Self::NQuads, Self::TriG, Self::JsonLd]
            }
        }
    }

    /// The registered media type, then looser names that clients use for it.
    pub fn media_types(self) -> &'static [&'static str] {
        match self {
            Self::Json => &["application/sparql-results+json", "application/json"],
            Self::Xml => &["application/sparql-results+xml", "application/xml", "text/xml"],
            Self::Csv => &["text/csv"],
            Self::Tsv => &["text/tab-separated-values", "text/plain"],
            Self::Turtle => &["text/turtle", "application/x-turtle", "application/turtle", "text/n3"],
            Self::NTriples => &["application/n-triples", "text/plain"],
            Self::NQuads => &["application/n-quads"],
            Self::TriG => &["application/trig"],
            Self::RdfXml => &["application/rdf+xml", "application/xml", "text/xml"],
            Self::JsonLd => &["application/ld+json", "application/json"],
            Self::Frame(FrameFormat::Arrow) => &["application/vnd.apache.arrow.stream"],
            Self::Frame(FrameFormat::Parquet) => &["application/vnd.apache.parquet", "application/x-parquet"],
        }
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv; charset=utf-8",
            Self::Tsv => "text/tab-separated-values; charset=utf-8",
            Self::Turtle => "text/turtle; charset=utf-8",
            _ => self.media_types()[0],
        }
    }

    /// The offer that `accept` gives the highest quality; among equals, the one that it names most exactly,
    /// and then first.
    pub fn negotiate(shape: &Shape, accept: &str) -> Option<Self> {
        let accept = if accept.trim().is_empty() { "*/*" } else { accept };
        let rank = |format: Self| {
            let (exactness, quality, earliness) = (accept.split(',').map(weighted).enumerate())
                .filter_map(|(at, (range, quality))| Some((format.exactness(range)?, quality, !at)))
                .max()?;
            (quality > 0).then_some((quality, exactness, earliness))
        };
        // Reversed, because `max_by_key` takes the last of equals.
        let ranked = Self::offers(shape).iter().rev().filter_map(|&format| Some((rank(format)?, format)));
        ranked.max_by_key(|&(rank, _)| rank).map(|(_, format)| format)
    }

    /// How closely a media range names this format, if it covers it at all.
    fn exactness(self, range: &str) -> Option<u8> {
        let names = self.media_types();
        if let Some(position) = names.iter().position(|name| name.eq_ignore_ascii_case(range)) {
            return Some(if position == 0 { 3 } else { 2 });
        }
        match range.strip_suffix('*')? {
            "" | "*/" => Some(0),
            kind => names[0].starts_with(&kind.to_ascii_lowercase()).then_some(1),
        }
    }
}

/// Splits `name;q=0.5` into the name and its quality in thousandths.
pub fn weighted(item: &str) -> (&str, u32) {
    let mut parts = item.split(';').map(str::trim);
    let name = parts.next().unwrap_or_default();
    let quality = parts
        .find_map(|part| part.strip_prefix(['q', 'Q'])?.strip_prefix('=')?.parse::<f32>().ok())
        .unwrap_or(1.0);
    (name, (quality * 1000.0) as u32)
}
