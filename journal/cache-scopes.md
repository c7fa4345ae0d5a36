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
name the people who share it. The engine needed no change: requests already retain pages one by one, so a colleague's
request keeps the pages of a deleted one. Prompt lookup for drafts stays within an owner.

A grant is a counter in the key's record, which is odd while it holds. Lists merge by the maximum, so an old disk undoes
no withdrawal. A record without the new fields keeps its bytes and its checksum. The name of a scope stays in
`api-keys.json` after its withdrawal.

In a group of two nodes, a second key found 300 of a document's 300 tokens cached, and a key outside the scope 0.

## Retention

KV lives as long as a request that contains it. A pin without a request would need its own deletion, merge and expiry, so
a hint lengthens the request's retention instead. That keeps client text longer than the administrator has configured,
so the limit is an attribute of the key, and 0 by default. A longer hint is shortened and not refused, because agents
send hints by default. A hint does not protect pages from eviction, and there is no quota in bytes.

A template that prints the date still invalidates the cache at midnight.
