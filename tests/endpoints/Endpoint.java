// Apache Jena as an endpoint, with its optimiser on, as Fuseki runs it. It prints its port, and ends with its input.
// The arguments are a folder on the class path, and `memory` or `tdb2`.

import com.sun.net.httpserver.*;
import java.io.*;
import java.net.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import org.apache.jena.query.*;
import org.apache.jena.system.Txn;
import org.apache.jena.tdb2.TDB2Factory;
import org.apache.jena.update.UpdateAction;

public class Endpoint {
    public static void main(String[] arguments) throws IOException {
        // Debian's package looks for these messages where they are not.
        for (String name : new String[] {"xpath/regex/message", "msg/XMLSchemaMessages", "msg/DatatypeMessages"}) {
            Path copy = Path.of(arguments[0], "xerces/impl", name + ".properties");
            Files.createDirectories(copy.getParent());
            Files.copy(ARQ.class.getResourceAsStream("/org/apache/jena/ext/xerces/impl/" + name + ".properties"), copy);
        }
        System.setProperty("sun.net.httpserver.nodelay", "true");
        Dataset store = arguments[1].equals("tdb2") ? TDB2Factory.createDataset() : DatasetFactory.createTxnMem();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> answer(exchange, store));
        server.start();
        System.out.println(server.getAddress().getPort());
        System.in.readAllBytes();
        System.exit(0);
    }

    static void answer(HttpExchange exchange, Dataset store) throws IOException {
        String[] form = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8).split("=", 2);
        String text = URLDecoder.decode(form[1], StandardCharsets.UTF_8);
        var body = new ByteArrayOutputStream();
        int status = 200;
        try {
            if (form[0].equals("update")) {
                Txn.executeWrite(store, () -> UpdateAction.parseExecute(text, store));
            } else {
                Txn.executeRead(store, () -> {
                    try (var execution = QueryExecutionFactory.create(text, store)) {
                        ResultSetFormatter.outputAsJSON(body, execution.execSelect());
                    }
                });
            }
        } catch (RuntimeException error) {
            status = 500;
            body.reset();
            body.write(error.toString().getBytes(StandardCharsets.UTF_8));
        }
        exchange.getResponseHeaders().set("Content-Type", "application/sparql-results+json");
        exchange.sendResponseHeaders(status, body.size() == 0 ? -1 : body.size());
        body.writeTo(exchange.getResponseBody());
        exchange.close();
    }
}
