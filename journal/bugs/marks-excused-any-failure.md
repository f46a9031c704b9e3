# A mark excused any failure of its test

**Found by** a model's review of the checks.

**How it showed.** Most marks accepted any `AssertionError`. A lost write, or a wait in a story's set-up, would have passed for the known bug. Rows of the known issues named only classes, so a row could outlive its mark, and a mark could lack a row, beside another of its class.

**Cause.** The library's mark can only ask for an exception's class.

**Fix.** Our own mark names the failure's message, and the failing line where the message is common. It refuses a failure that has suppressed another, since a story's checkers speak as it closes. Rows name methods.

**Tests.** `OwnFailureTest`, and `KnownIssuesTest`, which at once found a mark without a row.

**Cost.** A reworded assertion may need its mark changed.
