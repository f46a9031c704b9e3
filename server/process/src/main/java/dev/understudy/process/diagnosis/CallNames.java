package dev.understudy.process.diagnosis;

import dev.understudy.node.calls.CallTimes;
import dev.understudy.protocol.CallMessage;
import dev.understudy.service.call.CallPeek;
import dev.understudy.service.events.EventQuery;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Signature;
import org.jspecify.annotations.Nullable;

/**
 * What a log or a span may call a request.
 *
 * @param requestId null for a read
 * @param key null unless an operator has allowed keys, and the call has one
 */
record CallNames(String method, int partition, @Nullable String requestId, @Nullable String key) {
  static CallNames of(CallTimes call, Schema schema, boolean withKey) {
    byte[] command = call.command();
    int id = CallPeek.methodOf(command);
    Signature method =
        schema.methods().stream().filter(each -> each.id() == id).findAny().orElse(null);
    boolean isWellFormed = method != null && call.status() == CallMessage.Status.OK;
    return new CallNames(
        method != null ? method.name() : id == EventQuery.METHOD_ID ? EventQuery.NAME : "(unknown)",
        call.request().partition(),
        call.request() instanceof CallMessage.WriteRequest sent ? sent.write().requestId() : null,
        withKey && method != null && isWellFormed ? method.key(command) : null);
  }
}
