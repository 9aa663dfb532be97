"""Checks hexad's reading of random JSON-LD against jsonld.js and PyLD. See run.sh.

1. A document that hexad accepts must give the quads that one of the two gives, if either reads it. Each has faults of its own.
2. Expanded by PyLD, a document on which the two agree must be accepted, even if it was refused as it was written.
3. With one IRI made invalid throughout, a lenient reader must give all the other quads, and report those that it left out.
"""
import collections
import hashlib
import json
import multiprocessing
import re
import subprocess
import sys
import warnings

from pyld import jsonld

from generate import generate

BASE = "http://base/folder/document"
TERM = re.compile(r'<[^>]*>|_:\S+|"(?:[^"\\]|\\.)*"(?:@\S+|\^\^<[^>]*>)?')
BATCH = 500
# In these seeds the processors depart from the specification, and must go on differing. What each comes down to is a case of
# `the_specification_decides_where_the_processors_depart_from_it`, in crates/formats/tests/syntaxes/json_ld.rs.
# Each has the `fingerprint` of the quads that the specification gives.
DEPARTURES = {
    6041: ("1c21ed542c02136f", "jsonld.js drops the link to a graph that has no statement, and PyLD fails"),
    7714: ("3e81eda5809764cf", "both apply a property's context to an @included in its value"),
    10245: ("42726a4af0d0342d", "jsonld.js drops the link to a graph that has no statement, and PyLD fails"),
    10706: ("149b7be9262b1bf8", "both apply a property's context at its key"),
    10756: ("09b095c9e85b6191", "both take a value with three keys for a node, and end a context that does not propagate"),
    12392: ("783ee11e85e69e74", "both apply a property's context twice"),
}

warnings.simplefilter("ignore", SyntaxWarning)  # PyLD has one for each name that looks like a keyword.


def quads_of(line):
    """A set of quads, or None for a refusal."""
    def normal(term):
        if not term.startswith('"'):
            return term
        end = term.rindex('"') + 1
        return json.dumps(json.loads(term[:end], strict=False)) + term[end:]

    return None if line.startswith("!") else {tuple(map(normal, terms)) for quad in line.split("\t") if (terms := TERM.findall(quad))}


def shape(quads, digest=hash):
    """The quads, with each blank node named by a hash of its surroundings."""
    if quads is None:
        return None
    colours = {term: 0 for quad in quads for term in quad if term.startswith("_:")}
    while True:
        seen = collections.defaultdict(list)
        for quad in quads:
            coloured = tuple(colours.get(term, term) for term in quad)
            for position, term in enumerate(quad):
                seen[term].append(digest((position, coloured)))
        previous, colours = colours, {node: digest(tuple(sorted(seen[node]))) for node in colours}
        if len(set(colours.values())) == len(set(previous.values())):
            return collections.Counter(tuple(colours.get(term, term) for term in quad) for quad in quads)


def fingerprint(quads):
    """A hash of their shape that is the same in every process."""
    def digest(value):
        return hashlib.sha256(ascii(value).encode()).hexdigest()[:16]

    return digest(sorted(map(ascii, shape(quads, digest).elements())))


def line_of(document, remote):
    return "\t".join([json.dumps(document), *(f"{url}\t{json.dumps(context)}" for url, context in remote.items())])


def read_all(command, lines):
    text = "".join(line + "\n" for line in lines)
    return subprocess.run(command, input=text, stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout.split("\n")[:-1]


def with_pyld(document, remote):
    """The document in expanded form, and its quads."""
    def load(url, _options):
        return {"contextUrl": None, "documentUrl": url, "document": json.loads(json.dumps(remote[url]))}

    try:
        expanded = jsonld.expand(document, {"base": BASE, "documentLoader": load})
        quads = jsonld.to_rdf(expanded, {"base": BASE, "format": "application/n-quads"})
        return expanded, quads.replace("\t", "\\t").replace("\n", "\t")
    except Exception as error:
        return None, f"!{error!r}"


def check_lenient(reader, lines, found):
    """Gives the lines that break the third rule."""
    valid, invalid = "urn:x:a", "urn:x:a%"
    # Where it is part of a literal or of another IRI, the quads that should stay would change too.
    def is_plain(quads):
        return all(term == f"<{valid}>" for quad in quads for term in quad if valid in term)

    cases = [(line, quads) for line, quads in zip(lines, found) if quads and valid in line and is_plain(quads)]
    outputs = read_all([reader, "--lenient"], [line.replace(valid, invalid) for line, _ in cases])
    for (line, quads), output in zip(cases, outputs):
        kept = {quad for quad in quads if f"<{valid}>" not in quad}
        yield line, shape(quads_of(output)) == shape(kept) and output.split("\t").count("?") >= len(quads) - len(kept)


def check_batch(job):
    reader, seeds = job
    counts, faults = collections.Counter(), []
    cases = [generate(seed) for seed in seeds]
    lines = [line_of(*case) for case in cases]
    outputs, expansions = read_all([reader], lines), []
    for seed, case, line, ours, script in zip(seeds, cases, lines, outputs, read_all(["node", "read.cjs"], lines), strict=True):
        expanded, python = with_pyld(*case)
        own, *others = (shape(quads_of(output)) for output in (ours, script, python))
        if others[0] and others[0] == others[1]:
            expansions.append((line_of(expanded, {}), others[0]))
        if seed in DEPARTURES:
            pinned, reason = DEPARTURES[seed]
            counts["accepted, but " + reason] += 1
            if own is None or own in others:
                faults.append(f"seed {seed} is refused, or is no departure any more")
            elif fingerprint(quads_of(ours)) != pinned:
                faults.append(f"seed {seed} is misread: {line}\n  hexad: {ours}")
        elif own is None:
            counts["refused, and read by one or both" if any(others) else "refused, and gave no quad with either"] += 1
        elif others == [None, None]:
            counts["accepted, though both refuse it"] += 1
        elif own in others:
            counts["accepted, and read as " + ("both do" if others[0] == others[1] else "jsonld.js does" if own == others[0] else "PyLD does")] += 1
        else:
            faults.append(f"seed {seed} is misread: {line}\n  hexad: {ours}\n  jsonld.js: {script}\n  PyLD: {python}")
    for (line, wanted), ours in zip(expansions, read_all([reader], [line for line, _ in expansions]), strict=True):
        # The specification drops what has no valid IRI, and hexad refuses it. So it does with a blank node as a property.
        is_excused = ours.startswith("!") and re.search("not an absolute IRI|not a language tag|stands for no IRI|cannot be a property|beside it", ours)
        counts["expanded, and " + ("refused for a reason" if is_excused else "read as both do")] += 1
        if not is_excused and shape(quads_of(ours)) != wanted:
            faults.append(f"an expanded document is misread or refused: {line}\n  hexad: {ours}")
    for line, is_right in check_lenient(reader, lines, map(quads_of, outputs)):
        counts["damaged, and read leniently"] += 1
        if not is_right:
            faults.append(f"a lenient reader loses or makes up quads: {line}")
    return counts, faults


def main(reader, documents, first_seed):
    end, counts, faults = first_seed + documents, collections.Counter(), []
    jobs = [(reader, range(start, min(start + BATCH, end))) for start in range(first_seed, end, BATCH)]
    with multiprocessing.Pool(4) as pool:
        for more_counts, more_faults in pool.imap_unordered(check_batch, jobs):
            counts += more_counts
            faults += more_faults
    print(*sorted(faults, key=len)[:20], *(f"{count:7} {what}" for what, count in sorted(counts.items())), sep="\n")
    print(f"{len(faults)} faults in {documents} documents")
    sys.exit(1 if faults else 0)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
