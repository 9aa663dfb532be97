# M12: RDF/XML with RDF 1.2's attributes was stored as statements that it does not make

Status: fixed

**How it showed.** `<e:b rdf:resource="urn:c" rdf:annotation="urn:r"/>` loaded, and stored `<urn:c> rdf:annotation "urn:r"`.

**Cause.** In RDF 1.1's grammar any attribute that it does not know is a property, and any `rdf:parseType` that it does not know is `Literal`. The reader followed it.
So `rdf:annotationNodeID`, `rdf:version`, `its:dir`, `its:version` and `rdf:parseType="Triple"` were misread too.

**Fix.** All six are errors, with `--lenient` too. Leaving out just the attribute would store a text without its direction, and `its:dir` is inherited, so its statements are not one element's.
Inside an XML literal they stay text, and as names of elements they stay properties, so that a store which has such statements can still be written out and read back.

The other parsers made nothing up, but blamed an IRI or a character. They now share one message (`model/src/rdf_1_2.rs`). SPARQL and N-Triples look for RDF 1.2 only at the place
of an error, so no valid text can be refused by it: `?a<<e:b>` is a comparison. JSON-LD's `@direction` used to get the advice to expand the document, which would not have helped.

**Test.** syntaxes: `rdf_1_2`; parser: `rdf_1_2_is_refused_by_name`.

**Attempts to break it.** Twenty real RDF/XML files (Debian's LADSPA descriptions and the W3C's SPARQL test data) gave the same status and number of triples as on bca937f. `its:dir` in an XML literal, `version` and `annotation` in another namespace, and Turtle with a prefix `version:` and `~` or `<<` inside terms all load. The attributes are refused under another prefix and inside a collection. Nothing was found. No large ontology was tried.
