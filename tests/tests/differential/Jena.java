// Answers queries with Apache Jena, for the differential test. Each line of input is `data <TriG>` or
// `query <SPARQL>`, and a query gets one line back: a media type and the answer, or `error` and a reason.

import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import org.apache.jena.query.*;
import org.apache.jena.riot.*;
import org.apache.jena.riot.system.ErrorHandlerFactory;

public class Jena {
    public static void main(String[] arguments) throws IOException {
        // Debian's package looks for these messages where they are not. The argument is a folder on the class path.
        for (String name : new String[] {"xpath/regex/message", "msg/XMLSchemaMessages", "msg/DatatypeMessages"}) {
            Path copy = Path.of(arguments[0], "xerces/impl", name + ".properties");
            Files.createDirectories(copy.getParent());
            Files.copy(ARQ.class.getResourceAsStream("/org/apache/jena/ext/xerces/impl/" + name + ".properties"), copy);
        }
        ARQ.init();
        // The algebra as it is written, with no rewriting.
        ARQ.getContext().set(ARQ.optimization, false);
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        // This kind of dataset matches terms by their spelling. The default kind matches by value.
        Dataset store = DatasetFactory.createTxnMem();
        for (String line; (line = input.readLine()) != null; ) {
            String text = line.substring(line.indexOf(' ') + 1);
            if (line.startsWith("data ")) {
                store = DatasetFactory.createTxnMem();
                RDFParser.fromString(text).lang(Lang.TRIG).errorHandler(ErrorHandlerFactory.errorHandlerNoLogging).parse(store);
                continue;
            }
            try {
                output.println(answer(QueryFactory.create(text, Syntax.syntaxSPARQL_11), store).replace('\n', ' '));
            } catch (RuntimeException error) {
                output.println("error " + error.toString().replace('\n', ' '));
            }
        }
    }

    static String answer(Query query, Dataset store) {
        var body = new ByteArrayOutputStream();
        try (var execution = QueryExecutionFactory.create(query, store)) {
            if (query.isSelectType()) {
                ResultSetFormatter.outputAsJSON(body, execution.execSelect());
            } else if (query.isAskType()) {
                ResultSetFormatter.outputAsJSON(body, execution.execAsk());
            } else {
                var triples = new java.util.HashSet<org.apache.jena.graph.Triple>();
                (query.isConstructType() ? execution.execConstructTriples() : execution.execDescribeTriples()).forEachRemaining(triples::add);
                RDFDataMgr.writeTriples(body, triples.iterator());
                return "text/turtle " + body.toString(StandardCharsets.UTF_8);
            }
        }
        return "application/sparql-results+json " + body.toString(StandardCharsets.UTF_8);
    }
}
