package peers;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import peers.Traffic.Method;
import peers.Traffic.Request;

/** The inbox of cassandra/schema.cql. Each call is one statement, and no write reads. */
final class CassandraClient implements Client {
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);

  private final CqlSession session;
  private final Workload workload;
  private final PreparedStatement append;
  private final PreparedStatement markRead;
  private final PreparedStatement delete;
  private final PreparedStatement list;
  private final PreparedStatement unread;
  private final Set<Class<?>> shownFailures = ConcurrentHashMap.newKeySet();

  /** Stands in for the ids that a real client would make from its clock. */
  private final AtomicIntegerArray appends;

  CassandraClient(CqlSession session, Workload workload) {
    this.session = session;
    this.workload = workload;
    appends = new AtomicIntegerArray(workload.users());
    append = session.prepare("INSERT INTO chat.inbox (user, id, body) VALUES (?, ?, ?)");
    // With the id as its timestamp, the highest mark wins in any order of arrival.
    markRead =
        session.prepare(
            "UPDATE chat.inbox USING TTL 0 AND TIMESTAMP ? SET read_up_to = ? WHERE user = ?");
    delete = session.prepare("DELETE FROM chat.inbox WHERE user = ? AND id = ?");
    String newestPage = " FROM chat.inbox WHERE user = ? LIMIT " + Traffic.PAGE;
    list = session.prepare("SELECT id, read_up_to, body" + newestPage);
    unread = session.prepare("SELECT id, read_up_to" + newestPage);
  }

  @Override
  public boolean mayApplyTwice() {
    return false;
  }

  @Override
  public void send(Call call) {
    Request request = call.request();
    int user = request.user();
    long id =
        request.method() == Method.APPEND
            ? workload.preload() + appends.incrementAndGet(user)
            : request.argument();
    Statement<?> statement =
        switch (request.method()) {
          case APPEND -> append.bind(user, id, request.body());
          case MARK_READ -> markRead.bind(id, id, user);
          case DELETE -> delete.bind(user, id);
          case LIST -> list.bind(user);
          case UNREAD -> unread.bind(user);
          case FILL -> fill(user, request.argument());
        };
    execute(statement, call, (int) id);
  }

  private BatchStatement fill(int user, int upTo) {
    BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
    for (int id = Traffic.firstOfFill(upTo); id <= upTo; id++)
      batch.addStatement(append.bind(user, (long) id, workload.bodies().preloaded(user, id)));
    return batch.build();
  }

  private void execute(Statement<?> statement, Call call, int id) {
    session
        .executeAsync(statement)
        .whenComplete(
            (rows, failure) -> {
              if (failure == null) {
                answer(call, id, rows);
                return;
              }
              if (shownFailures.add(failure.getClass())) System.err.println("retrying: " + failure);
              call.onRetry();
              LATER.execute(() -> execute(statement, call, id));
            });
  }

  private static void answer(Call call, int id, AsyncResultSet rows) {
    Method method = call.request().method();
    List<Message> page = new ArrayList<>();
    int unread = 0;
    for (Row row : rows.currentPage()) {
      if (row.isNull(0)) continue; // a mark, in an inbox without messages
      boolean read = row.getLong(0) <= row.getLong(1);
      if (!read) unread++;
      if (method == Method.LIST)
        page.add(new Message((int) row.getLong(0), read, row.getByteBuffer(2)));
    }
    call.onAnswer(method == Method.UNREAD ? unread : id, page);
  }
}
