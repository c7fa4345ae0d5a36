# `doctor` passed an expired certificate, and a clock at 1970 stopped a node

**Found by** two models, which compared the product with specifications and recorded clients' histories.

| Symptom | Cause | Fix |
|---|---|---|
| `doctor` passed while every client refused a node | It only loaded the site's own API certificate | Each node reports the expiry of the chain that it has loaded. `doctor` fails after that time, and warns 14 days before |
| A node whose clock was reset did not start | Cluster certificates are valid from 1975 | Nodes verify them with a time of at least 1975. A new `not_before` would not have helped existing installations |
| `caldera usage` omitted that node's requests | Day 0 stands for no creation time | A creation time is at least 1970-01-02 |

**Tests.** `doctor_reports_an_expired_api_certificate_until_the_node_has_loaded_another` and
`node_whose_clock_is_reset_to_1970_joins_and_its_requests_count_in_the_usage`.

**Cost.** One more field in a node's diagnosis.
