# Messages printed signatures, and left paths unquoted

Leads of a tester of security. An error printed `az://c/train?sig=SECRET` whole, and a suggested command broke on a path with a space, or ran part of it.

**Cause.** Only web URLs were checked for a query, since an object's name may have a `?`. Commands were joined with plain spaces.

**Fix.** A store's URL is refused, unquoted, if its query has a parameter that signs or logs in. Paths in commands go through `shell_word`.

**Test.** `test_a_signed_url_is_refused_and_not_quoted` and `test_a_suggested_command_keeps_an_odd_path_as_one_word`.
