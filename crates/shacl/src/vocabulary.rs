//! Checks every name of a document that is meant to be SHACL's. A misspelt target or class would leave its shape unread.

use std::sync::LazyLock;

use hexad_model::Result;
use oxrdf::vocab::rdf;
use oxrdf::{NamedNodeRef, NamedOrBlankNode, Term, Triple};
use rustc_hash::FxHashSet;

use crate::graph::{invalid, local_name};
use crate::{BASE_IRI, SH};

/// Each parameter here also gives the name of a constraint component.
const COMPONENTS: &str = "and class closed datatype disjoint equals expression hasValue in js languageIn lessThan \
    lessThanOrEquals maxCount maxExclusive maxInclusive maxLength minCount minExclusive minInclusive minLength node nodeKind not or \
    pattern property qualifiedMaxCount qualifiedMinCount sparql uniqueLang xone";
/// With those, the properties of [the vocabulary](https://www.w3.org/ns/shacl.ttl), which has the extensions' too.
const PROPERTIES: &str = "alternativePath annotationProperty annotationValue annotationVarName ask condition conforms construct \
    deactivated declare defaultValue description detail entailment filterShape flags focusNode group ignoredProperties \
    intersection inversePath jsFunctionName jsLibrary jsLibraryURL labelTemplate message name namespace nodeValidator nodes \
    object oneOrMorePath optional order parameter path predicate prefix prefixes propertyValidator qualifiedValueShape \
    qualifiedValueShapesDisjoint result resultAnnotation resultMessage resultPath resultSeverity returnType rule select severity \
    shapesGraph shapesGraphWellFormed sourceConstraint sourceConstraintComponent sourceShape subject suggestedShapesGraph target \
    targetClass targetNode targetObjectsOf targetSubjectsOf union update validator value zeroOrMorePath zeroOrOnePath";
/// A draft had it, and one of the W3C's tests still does, on a node of its data.
const FORMER_PROPERTIES: &str = "nodeShape";
const CLASSES: &str = "AbstractResult ConstraintComponent Function JSConstraint JSExecutable JSFunction JSLibrary JSRule JSTarget \
    JSTargetType JSValidator NodeKind NodeShape Parameter Parameterizable PrefixDeclaration PropertyGroup PropertyShape \
    ResultAnnotation Rule SPARQLAskExecutable SPARQLAskValidator SPARQLConstraint SPARQLConstructExecutable SPARQLExecutable \
    SPARQLFunction SPARQLRule SPARQLSelectExecutable SPARQLSelectValidator SPARQLTarget SPARQLTargetType SPARQLUpdateExecutable \
    Severity Shape Target TargetType TripleRule ValidationReport ValidationResult Validator";
const INDIVIDUALS: &str =
    "BlankNode BlankNodeOrIRI BlankNodeOrLiteral IRI IRIOrLiteral Info Literal Violation Warning this";

const SCHEMES_WITHOUT_SLASH: [&str; 8] = ["data", "did", "doi", "info", "mailto", "tag", "tel", "urn"];

fn names(lists: &[&'static str]) -> FxHashSet<&'static str> {
    lists.iter().flat_map(|list| list.split_whitespace()).collect()
}

static PROPERTY_NAMES: LazyLock<FxHashSet<&str>> =
    LazyLock::new(|| names(&[COMPONENTS, PROPERTIES, FORMER_PROPERTIES]));
static CLASS_NAMES: LazyLock<FxHashSet<&str>> = LazyLock::new(|| names(&[CLASSES]));
static ALL_NAMES: LazyLock<FxHashSet<&str>> =
    LazyLock::new(|| names(&[COMPONENTS, PROPERTIES, CLASSES, INDIVIDUALS]));

/// A name may be a constraint component, or a parameter of one, as `sh:ClassConstraintComponent-class` is.
fn is_known(name: &str) -> bool {
    let is_component =
        |(start, _): (&str, &str)| COMPONENTS.split_whitespace().any(|it| it.eq_ignore_ascii_case(start));
    name.is_empty()
        || ALL_NAMES.contains(name)
        || name.split_once("ConstraintComponent").is_some_and(is_component)
}

/// Whether it has a mistyped namespace, or none.
fn has_wrong_namespace(name: NamedNodeRef<'_>) -> bool {
    let lower_case = name.as_str().to_ascii_lowercase();
    let rest = lower_case.split_once(".org/ns/shacl").map(|(_, rest)| rest);
    let is_bare = name.as_str().strip_prefix(BASE_IRI).is_some_and(|name| ALL_NAMES.contains(name));
    let is_near = rest.is_some_and(|rest| !rest.starts_with('-')) || name.as_str().starts_with("sh:");
    (is_near || is_bare) && local_name(name).is_none()
}

/// JSON-LD takes a name whose prefix no context defines for an IRI with that scheme, which then matches nothing.
pub fn refuse_undefined_prefixes(triples: &[Triple]) -> Result<()> {
    let names = triples.iter().flat_map(|Triple { subject, predicate, object }| {
        let subject = match subject {
            NamedOrBlankNode::NamedNode(name) => Some(name.as_ref()),
            NamedOrBlankNode::BlankNode(_) => None,
        };
        let object = match object {
            Term::NamedNode(name) => Some(name.as_ref()),
            Term::Literal(literal) => Some(literal.datatype()),
            Term::BlankNode(_) => None,
        };
        [predicate.as_ref()].into_iter().chain(subject).chain(object)
    });
    for (prefix, rest) in names.filter_map(|name| name.as_str().split_once(':')) {
        let is_place =
            prefix == "geo" && rest.starts_with(|first: char| first.is_ascii_digit() || first == '-');
        if !rest.starts_with('/') && !is_place && !SCHEMES_WITHOUT_SLASH.contains(&prefix) {
            return Err(invalid(format!(
                "nothing was validated, since no @context defines the prefix of {prefix:.100}:{rest:.200}; define it, or send \
                 the shapes as Turtle if that is a whole IRI"
            )));
        }
    }
    Ok(())
}

pub(crate) fn check(Triple { predicate, object, .. }: &Triple) -> Result<()> {
    let require = |name: NamedNodeRef<'_>, known: &FxHashSet<&str>, kind: &str| match local_name(name) {
        Some(name) if !known.contains(name) => {
            Err(invalid(format!("sh:{name} is no {kind} of SHACL; correct it")))
        }
        _ if has_wrong_namespace(name) => {
            Err(invalid(format!("{name} is not in SHACL's namespace, which is <{SH}>")))
        }
        _ => Ok(()),
    };
    require(predicate.as_ref(), &PROPERTY_NAMES, "property")?;
    let Term::NamedNode(object) = object else { return Ok(()) };
    match local_name(object.as_ref()) {
        _ if *predicate == rdf::TYPE => require(object.as_ref(), &CLASS_NAMES, "class"),
        Some(name) if !is_known(name) => Err(invalid(format!("sh:{name} is no term of SHACL; correct it"))),
        _ => Ok(()),
    }
}

#[test]
fn an_undefined_prefix_is_refused_in_any_position() {
    let is_refused = |names: [&str; 3]| {
        let [subject, predicate, object] = names.map(oxrdf::NamedNode::new_unchecked);
        refuse_undefined_prefixes(&[Triple::new(subject, predicate, object)]).is_err()
    };
    assert!(is_refused(["ex:Sample", "urn:p", "urn:o"]) && is_refused(["urn:s", "urn:p", "geo:Feature"]));
    assert!(!is_refused(["urn:s", "http://e/p", "geo:-33.9,18.4"]));
}
