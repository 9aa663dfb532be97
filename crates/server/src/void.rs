//! `/.well-known/void`: the [schema](crate::schema) as [VoID](https://www.w3.org/TR/void/), with the partitions inside each other
//! as [void-generator](https://github.com/JervenBolleman/void-generator) writes them.

use std::fmt::Write;
use std::sync::Arc;

use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use hexad_runtime::Pool;
use oxrdf::{Literal, NamedNode};

use crate::access::Client;
use crate::answer::{COMMIT, WARNING};
use crate::audit::Note;
use crate::connections::Connection;
use crate::parameters::{Parameters, header_list, own_url};
use crate::reading::{Data, Reading, hold};
use crate::results::{Format, Shape};
use crate::running::{Job, Kind};
use crate::schema::{Graph, Schema, Use};
use crate::{Problem, Server, conditions, description, negotiation, unsupported};

/// A term is in the parsed triples and in the text, and both grow by doubling.
const ADDRESS_COPIES: usize = 4;

pub async fn handle(server: &Arc<Server>, head: &Parts) -> Result<Response, Problem> {
    conditions::refuse_if_match(&head.headers)?;
    let (client, mut parameters) = (Client::of(head), Parameters::of_url(head)?);
    let deadline = server.deadline(client.arrived, parameters.take_timeout()?);
    let unnamed = if parameters.take_flag("union-default-graph")?.unwrap_or(true) {
        Data::Union
    } else {
        Data::Default
    };
    let named = Data::take(&mut parameters)?;
    let (is_named, data) = (named.is_some(), named.unwrap_or(unnamed));
    let at = parameters.take("at")?.map(|name| name.parse()).transpose()?;
    let is_exact = parameters.take_flag("exact")?.unwrap_or(false);
    let format = match negotiation::by_parameter(&Shape::Triples, &parameters.take_formats())? {
        Some(format) => format,
        None => negotiation::by_header(&Shape::Triples, &header_list(&head.headers, header::ACCEPT))?,
    };
    parameters.refuse_unsupported("a query")?;
    unsupported::refuse_headers(&head.headers)?;
    Note::of(server, head).inspect(|note| note.reads(data.graphs()));
    let [base, endpoint] = [head.uri.path(), "/sparql"].map(|path| own_url(server, &head.headers, path));
    let (base, endpoint) = (base?, endpoint?);

    let job =
        Job::new(server, Kind::Query, &client.name, &format!("GET {}", head.uri), client.arrived, deadline);
    let for_work = (server.clone(), job.clone(), client.graphs.read.clone(), Connection::of(head));
    let work = async move {
        let (server, job, graphs, connection) = for_work;
        let (reading, env) = (Reading::open(&server, &job, graphs, at).await?, server.node.env());
        if is_named {
            data.refuse_absent(&reading).await?;
        }
        let (schema, mut memory) =
            (Schema::read(&reading, &data, is_exact).await?, env.memory.empty(Pool::Query));
        // The document takes about as much as the rows that it is made from. Only Turtle spells its own address just once.
        let entries = schema.properties.len() + schema.classes.len() + 2 * schema.graphs.len();
        let addresses =
            if format == Format::Turtle { 0 } else { ADDRESS_COPIES * entries * base.as_str().len() };
        hold(&mut memory, schema.size_bytes() + addresses, usize::MAX)?;
        let warning =
            Some(schema.remarks().join(", and ")).filter(|it| !it.is_empty()).map(|it| [(WARNING, it)]);
        let write = move || {
            let text = match (turtle(&schema, &base, &endpoint), format) {
                (turtle, Format::Turtle) => turtle.into_bytes(),
                (turtle, _) => description::in_format(&turtle, format)?,
            };
            Ok::<_, Problem>((text, memory))
        };
        let (text, _memory) = env.tasks.blocking(write).await?;
        let headers = [(header::CONTENT_TYPE, format.content_type()), (header::VARY, "Accept")];
        let body = server.spools.respond_with(&connection, text).await?;
        Ok((headers, [(COMMIT, reading.commit.0)], warning, body).into_response())
    };
    job.supervise(server, work).await
}

fn turtle(schema: &Schema, base: &NamedNode, endpoint: &NamedNode) -> String {
    let mut out = format!(
        "@base {base} .\n\
         @prefix : <http://rdfs.org/ns/void#> .\n\
         @prefix ext: <http://ldf.fi/void-ext#> .\n\
         @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n\
         @prefix sd: <http://www.w3.org/ns/sparql-service-description#> .\n\
         <> a :DatasetDescription; <http://xmlns.com/foaf/0.1/primaryTopic> <#dataset> .\n\
         <#dataset> a :Dataset; :sparqlEndpoint {endpoint}; :triples {}",
        schema.triples
    );
    schema
        .remarks()
        .into_iter()
        .for_each(|remark| _ = write!(out, ";\n  rdfs:comment {}", Literal::from(remark)));
    write_properties(&mut out, &schema.properties);
    for (class, entities) in &schema.classes {
        let _ = write!(out, ";\n  :classPartition [ :class {class}; :entities {entities}");
        for (property, Use { triples, classes, datatypes }) in schema.uses.get(class).into_iter().flatten() {
            let size =
                |triples: &Option<u64>| triples.map(|it| format!("; :triples {it}")).unwrap_or_default();
            let _ = write!(out, ";\n    :propertyPartition [ :property {property}{}", size(triples));
            classes
                .iter()
                .for_each(|(it, n)| _ = write!(out, ";\n      :classPartition [ :class {it}{} ]", size(n)));
            datatypes.iter().for_each(|(it, n)| {
                _ = write!(out, ";\n      ext:datatypePartition [ ext:datatype {it}{} ]", size(n))
            });
            out += " ]";
        }
        out += " ]";
    }
    for (number, Graph { name, triples, classes, properties }) in schema.graphs.iter().enumerate() {
        let _ = write!(
            out,
            " .\n<#dataset> :subset _:graph-{number}; sd:namedGraph [ a sd:NamedGraph; sd:name {name}; sd:graph _:graph-{number} ]"
        );
        let _ = write!(out, " .\n_:graph-{number} a sd:Graph; sd:name {name}; :triples {triples}");
        write_properties(&mut out, properties);
        classes
            .iter()
            .for_each(|(class, n)| _ = write!(out, ";\n  :classPartition [ :class {class}; :entities {n} ]"));
    }
    out + " .\n"
}

fn write_properties(out: &mut String, sizes: &[(String, u64)]) {
    sizes.iter().for_each(|(property, n)| {
        _ = write!(out, ";\n  :propertyPartition [ :property {property}; :triples {n} ]")
    });
}
