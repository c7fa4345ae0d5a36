# A rebuilt bundle overwrote a site's own API certificate

**Found by** a model that tested the operator's runbooks.

**Symptom.** A site had replaced `NAME.api.crt` and `NAME.api.key`, as the manual says. The next copy of a bundle
overwrote both, and every client failed after the restart.

**Cause.** The site's files and the bundle's have the same names.

**Fix.** A node that starts with a certificate which `init` did not issue keeps a copy in its data
directory. If a later start finds the bundle's certificate, it serves the copy and logs that.

**Rejected.** Another file name for the site's certificate helps only sites that rename theirs. Another name in the
bundles breaks whatever reads those files, and a rollback.

**Cost.** The data directory holds that key, and returning to the bundle's certificate takes the deletion of the copy.

**Test.** `own_api_certificate_outlasts_a_rebuilt_bundle` in `crates/caldera/tests/operations/certificates.rs`.

**Regression.** The first version compared the issuer with the bundle's `api-ca.crt`. A model that tested it showed that
an interrupted copy after `--rotate` then pinned the old certificate. No certificate of any `init` counts as the site's own.
The script that first showed this bug took its "own" certificate from a second `init`, so it no longer passes. The test
above uses a certificate of another issuer.
