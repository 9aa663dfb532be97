//! What the endpoint says of itself: the [service description](https://www.w3.org/TR/sparql11-service-description/).

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use hexad_model::{AnswerRows, Error, Term};
use oxrdfio::{RdfFormat, RdfParser};

use crate::parameters::{header_list, own_url};
use crate::results::{Format, ResultWriter, Shape};
use crate::{Problem, Server, conditions, negotiation};

/// `formats` are the values of the request's `format`.
pub fn service(server: &Server, headers: &HeaderMap, formats: &[String]) -> Result<Response, Problem> {
    conditions::refuse_if_match(headers)?;
    let endpoint = own_url(server, headers, "/sparql")?;
    let union = if server.settings.union_default_graph { "sd:feature sd:UnionDefaultGraph ;" } else { "" };
    let turtle = format!(
        "PREFIX sd: <http://www.w3.org/ns/sparql-service-description#>
         PREFIX : <http://www.w3.org/ns/formats/>
         [] a sd:Service ;
            sd:endpoint {endpoint} ;
            sd:supportedLanguage sd:SPARQL10Query, sd:SPARQL11Query, sd:SPARQL11Update ;
            sd:resultFormat :SPARQL_Results_JSON, :SPARQL_Results_XML, :SPARQL_Results_CSV, :SPARQL_Results_TSV,
                :Turtle, :N-Triples, :RDF_XML, :N-Quads, :TriG, :JSON-LD ;
            sd:inputFormat :Turtle, :N-Triples, :RDF_XML, :JSON-LD ;
            sd:feature sd:BasicFederatedQuery ;
            {union}
            sd:defaultEntailmentRegime <http://www.w3.org/ns/entailment/Simple> ;
            sd:defaultDataset [ a sd:Dataset ; sd:defaultGraph [ a sd:Graph ] ] ."
    );
    let accept = header_list(headers, header::ACCEPT);
    let format = negotiation::by_parameter(&Shape::Triples, formats)?
        .or_else(|| Format::negotiate(&Shape::Triples, &accept))
        .unwrap_or(Format::Turtle);
    let headers = [(header::CONTENT_TYPE, format.content_type()), (header::VARY, "Accept")];
    Ok((headers, in_format(&turtle, format)?).into_response())
}

/// The triples of a document that the server has written itself.
pub fn in_format(turtle: &str, format: Format) -> Result<Vec<u8>, Error> {
    let mut batch = AnswerRows { width: 3, ..AnswerRows::default() };
    for quad in RdfParser::from_format(RdfFormat::Turtle).for_slice(turtle) {
        let quad = quad.map_err(|error| Error::Internal(error.to_string()))?;
        for term in
            [Term::from_rdf(&quad.subject), Term::from_rdf(&quad.predicate), Term::from_rdf(&quad.object)]
        {
            batch.cells.push(batch.terms.len() as u32);
            batch.terms.push(term.as_ref());
        }
        batch.rows += 1;
    }
    let (mut writer, mut out) = (ResultWriter::new(format, &Shape::Triples), Vec::new());
    writer.begin(&mut out);
    for row in 0..batch.rows {
        for mut piece in writer.pieces(&batch, row)? {
            while piece.write_some(&mut out) {}
        }
    }
    writer.end(&mut out)?;
    Ok(out)
}
