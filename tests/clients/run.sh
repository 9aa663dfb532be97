#!/usr/bin/env bash
# Real clients, unchanged, against a real cluster: curl, SPARQLWrapper, rdflib, pandas, polars, MCP's client, Comunica, Jena, a
# browser on the workbench, promtool on the metrics and the alerts, and a backup to an S3 server.
#
#   tests/clients/run.sh target/release/hexad [FOLDER FOR SCREENSHOTS]
#
# It needs Python, Node.js, Java, and Debian's chromium, prometheus and libapache-jena-java. The Python and
# Node.js packages are installed into $CLIENTS_DIR.
set -euo pipefail
hexad=$(realpath "$1")
screenshots=${2:+$(realpath "$2")}
cd "$(dirname "$0")"
packages=${CLIENTS_DIR:-$PWD/../../target/clients}
port=${CLIENTS_PORT:-17878}

if ! cmp --silent run.sh "$packages/installed-by"; then
  python3 -m pip install --quiet --upgrade --target "$packages/python" 'SPARQLWrapper==2.*' 'rdflib==7.*' 'moto[s3]==5.*' flask flask-cors mcp \
    pandas polars pyarrow
  # The date fixes the versions of their dependencies too. A later one of those has broken Comunica.
  npm install --silent --before 2026-09-15 --prefix "$packages" @comunica/query-sparql@5 playwright-core@1 node@22
  cp run.sh "$packages/installed-by"
fi
export PYTHONPATH=$packages/python NODE_PATH=$packages/node_modules HEXAD_ENDPOINT=http://127.0.0.1:$port
PATH=$packages/node_modules/.bin:$PATH # Comunica needs a newer Node.js than Debian's.
sparql=$HEXAD_ENDPOINT/sparql

cluster=$(mktemp -d)
trap '"$hexad" cluster down --dir "$cluster"; rm -rf "$cluster"' EXIT
"$hexad" cluster up --dir "$cluster" --port "$port" --memory 256MiB --owner $$
"$hexad" generate --triples 300000 | "$hexad" load --quiet

with_curl() {
  local count='SELECT (COUNT(*) AS ?n) { GRAPH <urn:curl> { ?s ?p ?o } }' expected=$'?n\n2'
  local ask=(curl --silent --fail --header 'Accept: text/tab-separated-values')
  "${ask[@]}" --upload-file - --header 'Content-Type: text/turtle' "$HEXAD_ENDPOINT/store?graph=urn:curl" <<<'<s> <p> 1 .' &&
    "${ask[@]}" --data-urlencode 'update=INSERT DATA { GRAPH <urn:curl> { <urn:s> <urn:p> "é" } }' "$sparql" &&
    [ "$("${ask[@]}" --get --data-urlencode "query=$count" --data unknown=ignored "$sparql")" = "$expected" ] &&
    [ "$("${ask[@]}" --data-urlencode "query=$count" "$sparql")" = "$expected" ] &&
    [ "$("${ask[@]}" --header 'Content-Type: application/sparql-query' --data-binary "$count" "$sparql")" = "$expected" ] &&
    [ "$("${ask[@]}" --compressed --data 'query=SELECT * { ?s ?p ?o } LIMIT 5000' "$sparql" | wc -l)" = 5001 ]
}
with_sparqlwrapper() { python3 python_clients.py sparqlwrapper "$sparql"; }
with_rdflib() { python3 python_clients.py rdflib "$sparql"; }
with_data_frames() { python3 data_frames.py "$hexad" "$sparql"; }
with_mcp() { python3 mcp_client.py "$HEXAD_ENDPOINT"; }
with_comunica() { node comunica.cjs "$sparql"; }
with_jena() {
  # Debian's Jena renames a package but not its resources, and cannot start until they are put beside it.
  (cd "$cluster" && jar --extract --file /usr/share/java/jena-core.jar org/apache/jena/ext/xerces) &&
    java --class-path "$cluster/org/apache/jena/ext:$(jena_class_path)" Jena.java "$HEXAD_ENDPOINT"
}
with_a_browser() {
  node workbench.cjs "$HEXAD_ENDPOINT" "$screenshots" && node browsing.cjs "$HEXAD_ENDPOINT" &&
    node workbench_answers.cjs "$hexad" "$HEXAD_ENDPOINT"
}
with_a_foreign_page() { node foreign_page.cjs "$HEXAD_ENDPOINT"; }
with_promtool() {
  curl --silent --fail "$HEXAD_ENDPOINT/metrics" | tee "$cluster/metrics" | promtool check metrics &&
    promtool check rules ../../docs/alerts.yml &&
    grep -o 'hexad_[a-z_]*' ../../docs/alerts.yml | sort -u | while read -r name; do
      grep -q "^$name[{ ]" "$cluster/metrics" || { echo "the alerts use $name, which is not a metric"; exit 1; }
    done
}
with_s3() {
  "$hexad" cluster up --dir "$cluster/restored" --nodes 3 --port $((port + 1)) --memory 256MiB --owner $$ &&
    python3 s3.py "$hexad" "$HEXAD_ENDPOINT" "http://127.0.0.1:$((port + 1))" &&
    "$hexad" cluster down --dir "$cluster/restored"
}
jena_class_path() {
  local needed
  needed=$(apt-cache depends --recurse --important --installed libapache-jena-java | grep '^lib.*-java$')
  # shellcheck disable=SC2086
  dpkg --listfiles $needed 2>/dev/null | grep '^/usr/share/java/.*\.jar$' | grep -v -e slf4j-[^an] -e log4j | paste -sd:
}

passed=0 failed=0
for client in curl sparqlwrapper rdflib data_frames mcp comunica jena a_browser a_foreign_page promtool s3; do
  if "with_$client"; then
    echo "ok: with $client"; passed=$((passed + 1))
  else
    echo "FAILED: with $client"; failed=$((failed + 1))
  fi
done
echo "$passed passed, $failed failed"
[ "$failed" = 0 ]
