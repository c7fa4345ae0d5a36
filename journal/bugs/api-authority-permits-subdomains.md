# `api-ca.crt` validated subdomains of its names

**Found by** a model that compared the product with specifications.

**Symptom.** With `--api-name office.example`, the authority's key could sign for `mail.office.example`.

**Cause.** A name constraint permits all subdomains, and only names without a dot had an exclusion.

**Fix.** Every DNS name has one, unless another name of the installation is below it, or a wildcard covers it.

**Test.** `authority_permits_no_subdomain_of_an_api_name`.

**Cost.** None. A client has the narrower authority only once it gets the new file.
