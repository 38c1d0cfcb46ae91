# An ETag in base64 was taken for weak

**Found by:** a tester of stores, as a lead: fake-gcs-server lists base64 with no quotes, so one object in 4,096 was refused as changed.

**Cause.** Any ETag that began with `W/` was weak.

**Fix.** In a bucket it must begin with `W/"`. On a web server `W/` still counts as weak with no quotes, which refuses nothing: its versions come only from headers, and then go by the date.

**Test.** `an_etag_in_base64_is_not_weak_for_its_first_letters`.
