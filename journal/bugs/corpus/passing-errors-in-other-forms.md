# Passing errors with status 400, or as a web page, ended a launch

**Found by:** testers of stores and of public reports. One `RequestTimeout` or `ThrottlingException`, or one page of HTML in answer to the manifest's upload, gave exit 2.

**Cause.** Failures were sorted by their status alone, and only some callers knew a page from an object's headers. One that did not took a page for proof that the manifest was already there.

**Fix.** One layer under all requests to a bucket gives the codes that Amazon's clients retry the status 429 or 408, and makes a page in answer to a HEAD or a write a broken connection. So retries, pauses and the parts of an upload all treat them alike.

**Test.** `test_a_passing_error_with_status_400_is_tried_again`, `test_a_page_in_answer_to_an_upload_is_waited_out`.
