//! Accessions and IRIs, in the styles of Ensembl, UniProt, ChEMBL, PubMed, ClinicalTrials.gov and Mondo.

use super::{Entity, Graph, Kind};

const BASE_36: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

impl Graph {
    pub fn push_iri(&self, entity: Entity, out: &mut String) {
        out.push_str(match entity.kind {
            Kind::Gene => "http://rdf.ebi.ac.uk/resource/ensembl/",
            Kind::Protein => "http://purl.uniprot.org/uniprot/",
            Kind::Compound => "http://rdf.ebi.ac.uk/resource/chembl/molecule/",
            Kind::Paper => "http://rdf.ncbi.nlm.nih.gov/pubmed/",
            Kind::Trial => "https://clinicaltrials.gov/study/",
            Kind::Disease => "http://purl.obolibrary.org/obo/",
        });
        self.push_accession(entity, out);
    }

    pub fn iri(&self, entity: Entity) -> String {
        let mut iri = String::with_capacity(64);
        self.push_iri(entity, &mut iri);
        iri
    }

    /// No two entities have the same one, of whatever kinds.
    pub fn push_accession(&self, entity: Entity, out: &mut String) {
        let serial = self.names[entity.kind as usize].forward(entity.number.into());
        let (prefix, digits) = match entity.kind {
            Kind::Gene => ("ENSG", 11),
            Kind::Protein => {
                out.push_str("A0A");
                let digit = |place| BASE_36[(serial / 36u64.pow(place) % 36) as usize] as char;
                return out.extend((0..6).map(digit));
            }
            Kind::Compound => ("CHEMBL", 0),
            Kind::Paper => ("", 0),
            Kind::Trial => ("NCT", 9),
            Kind::Disease => ("MONDO_", 9),
        };
        out.push_str(prefix);
        push_number(serial, digits, out);
    }

    pub fn push_journal_iri(&self, journal: u32, out: &mut String) {
        out.push_str("http://id.nlm.nih.gov/serial/");
        push_number(100_000_000 + self.names[Kind::Paper as usize].backward(journal.into()), 0, out);
    }
}

/// With leading zeros, up to `digits`.
pub(super) fn push_number(number: u64, digits: usize, out: &mut String) {
    let mut buffer = itoa::Buffer::new();
    let text = buffer.format(number);
    out.extend(std::iter::repeat_n('0', digits.saturating_sub(text.len())));
    out.push_str(text);
}
