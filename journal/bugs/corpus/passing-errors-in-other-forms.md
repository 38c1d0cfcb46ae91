# Passing errors with status 400, or as a web page, ended a launch

**Found by:** testers of stores and of public reports. One `RequestTimeout` or `ThrottlingException`, or one page of HTML in answer to the manifest's upload, gave exit 2.

**Cause.** Failures were sorted by their status alone, and only some callers knew a page from an object's headers. One that did not took a page for proof that the manifest was already there.

**Fix.** One layer under all requests to a bucket gives the codes that Amazon's clients retry the status 429 or 408, and makes a page in answer to a HEAD or a write a broken connection. So retries, pauses and the parts of an upload all treat them alike.
A later tester found that this missed a 400 to a HEAD, which has no body and so no code. The object's first byte is then asked for, and that reply is judged instead.

**Test.** `test_a_400_that_has_no_body_to_explain_it_is_asked_about`, `test_a_passing_error_with_status_400_is_tried_again`, `test_a_page_in_answer_to_an_upload_is_waited_out`.
