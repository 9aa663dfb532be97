# JWTs from an OpenID Connect provider

A biobank has its people in a directory already, and a cluster holds at most 1,000 tokens.

| question | options | choice |
| --- | --- | --- |
| library | `jsonwebtoken` 9 uses `ring`, which we have. Version 12 needs `aws-lc` or about thirty crates of pure Rust. | 12, in pure Rust. A parser of credentials should be the maintained version. |
| where the provider is named | Each node's file, or the cluster's access policy | The policy. Otherwise a node with a stale file would go on trusting a provider that has been removed. |
| a provider that is down | Keep the keys for ever; drop them at once; keep them for a time | Ten minutes after they were last listed. For ever would keep a stolen key alive for as long as somebody can cut the provider off. |
| an unknown key | Refuse it until the next refresh, or fetch | Wait for a fetch that began after the request came. Fetches are shared, and 2 s apart, so a rotation refuses nobody and made-up keys cost the provider little. |
| no claim about graphs | All graphs, as for a token without flags, or none | A 403. A provider leaves out the claim of a user who lacks the attribute, so "all" would open the store to whoever was forgotten. |

The message that asks for a founding carried the whole policy, without field names. A field that is skipped when empty cannot be decoded there, so the message now lists the three fields that it always had.

The cache of checked JWTs belongs to one fetch of the keys, and so needs no invalidation. Expiry is checked outside it, by the code that checks stored tokens.

It has been tried only against the provider in `tests/tests/access/jwts.rs`, with RS256 and ES256.
