# A maintenance page ended a launch, and other small finds in stores

Leads of the testers of corpora, of public interfaces and of security.

| how it showed | fix | test |
|---|---|---|
| A page with status 200 in place of an object passed for a server without ranges | Such a server gives the file itself. Anything of another length counts as an outage | `test_a_page_in_place_of_an_object_is_waited_out` |
| A tester of launches had that page answer the HEAD for a change file too, so the lengths agreed | From a bucket, HTML with no ETag counts as an outage | `test_a_page_in_place_of_a_manifests_headers_is_waited_out` |
| A 301 with no address from Google's token service ended the program by a panic in Google's library | It is a failed login. The library's line is still printed | `test_a_redirect_to_nowhere_from_googles_token_service_is_refused` |
| An empty `ETCDCTL_PASSWORD` failed the login | It counts as unset | `test_etcd_with_a_password` |
| So did an empty `GOOGLE_APPLICATION_CREDENTIALS` | It is unset at the start, also for `run`'s command | `test_an_empty_variable_names_no_account` |
| Indented keys in `~/.aws/credentials` were refused, though boto3 reads them | Amazon's library is given the file without the indents | `test_keys_may_be_indented` |
| A rewritten corpus needed staging room for both versions | If room runs out, the old manifest's copies go and indexing goes on | `test_a_rewritten_corpus_needs_no_room_for_its_old_copies` |
| `corpus drop` refused a line of spaces | It is skipped. A space after a key stays part of it, since a file's name may end in one | `keys_are_read_back_bare_or_quoted` |

A web server that gives its page from the first request on looks like one that has such files and no ranges, and is refused.
