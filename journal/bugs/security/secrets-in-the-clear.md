# Secrets in errors, and a password outside TLS

Found in the review of 0.1.0.

**How it showed.** `--etcd HOST:PORT` sent etcd's password over plain HTTP though `ETCDCTL_CACERT` was set. A signed URL, or a Google key in the wrong variable, was copied into the error.

**Cause.** An address without a scheme always meant `http://`. Our own parsers quote nothing, but clap, object_store and serde do.

**Fix.** With certificates set, no scheme means `https://`, and a password with `http://` is refused. Redirects are not followed. Clap's quotes of a URL with `@` or `?` are cut
after the scheme. object_store's errors have each setting's value replaced by its variable's name, and of a key that is not the right JSON only the place is told.

**Cost.** Whoever has certificates set and wants plain HTTP must write `http://`, and unset them to log in.

**Tests.** `test_an_error_quotes_no_secret` and `test_etcds_password_goes_only_over_tls_if_there_are_certificates` in `tests/test_security.py`.

**Cases.** `security/secrets_in_the_clear`.
