import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.rdfconnection.RDFConnection;
import org.apache.jena.rdfconnection.RDFConnectionRemote;

/** Jena's RDFConnection: queries, updates and the Graph Store Protocol. */
public class Jena {
    public static void main(String[] arguments) {
        String sparql = arguments[0] + "/sparql";
        try (RDFConnection store = RDFConnectionRemote.newBuilder()
                .queryEndpoint(sparql).updateEndpoint(sparql).gspEndpoint(arguments[0] + "/store").build()) {
            Model model = ModelFactory.createDefaultModel();
            model.createResource().addProperty(model.createProperty("http://example.org/name"), "g\u00e8ne", "fr");
            store.put("urn:x:jena", model);
            check(store.fetch("urn:x:jena").isIsomorphicWith(model));

            String pattern = "{ GRAPH <urn:x:jena> { ?s ?p ?o } }";
            check(store.queryConstruct("CONSTRUCT { ?s ?p ?o } " + pattern).isIsomorphicWith(model));
            store.update("INSERT DATA { GRAPH <urn:x:jena> { <urn:x:s> <urn:x:p> 1 } }");
            store.querySelect("SELECT (COUNT(*) AS ?n) " + pattern, row -> check(row.getLiteral("n").getInt() == 2));
            store.delete("urn:x:jena");
            check(!store.queryAsk("ASK " + pattern));
        }
    }

    static void check(boolean holds) {
        if (!holds) throw new AssertionError();
    }
}
