# Cache scopes

**Problem.** With a specification of 4,200 tokens, a colleague's first question had no cached token and took 5.5 s instead
of 0.06 s. Sharing one owner cured that, but merged usage, fair shares and access to requests.

## How a request enters a scope

| Option | Result |
|---|---|
| One scope for each key | An attorney has many matters, and would need a key for each |
| A `cache_scope` parameter | A request could be in a matter's scope without its label, and its pages would survive the matter's deletion |
| **The scope is a label** | Each request in the scope has the label, so a deletion by label erases every page. Clients send nothing new |

A plain name covers clients that cannot send labels. `user` and `safety_identifier` do not divide a scope, since they
name the people who share it. Requests already retain pages one by one, so a colleague's
request keeps the pages of a deleted one. Prompt lookup for drafts stays within an owner.

A grant is a counter in the key's record, which is odd while it holds. Lists merge by the maximum, so an old disk undoes
no withdrawal, and a confirmed change [adds 1,024](bugs/scope-change-is-undone.md). A record without the new fields keeps its bytes and its checksum. The name of a scope stays in
`api-keys.json` after its withdrawal.

In a group of two nodes, a second key found 256 of a document's 300 tokens cached, and a key outside the scope 0.

## Only whole pages cross owners

The first version also shared partial pages. An independent test showed that `cached_tokens` then confirms a colleague's
text one token at a time: after a document of 890 tokens, four guesses at the question got 890, 891, 900 and 901. Hiding
the count would leave the timing, and filtering the nearest pages by owner would still reveal their order. So the index
of partial matches has the owner in its key, and a restored tail keeps its own owner. A colleague recomputes at most 63
tokens.

## Retention

KV lives as long as a request that contains it. A pin without a request would need its own deletion, merge and expiry, so
a hint lengthens the request's retention instead. That keeps client text longer than the administrator has configured,
so the limit is an attribute of the key, and 0 by default. A longer hint is shortened and not refused, because agents
send hints by default. At first a hint lengthened `store: false` up to `request_retention_s` for every key, which turned the
documented 15 minutes into 24 hours. A hint does not protect pages from eviction, and there is no quota in bytes.

A template that prints the date still invalidates the cache at midnight.
