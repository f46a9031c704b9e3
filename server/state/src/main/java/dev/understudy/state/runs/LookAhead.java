package dev.understudy.state.runs;

import dev.understudy.state.calls.Request;
import dev.understudy.state.work.WorkQueue;
import java.util.List;

final class LookAhead {
  void before(List<WorkQueue.Task> tasks, int next) {}

  void onCall(Request request) {}

  void onScan(boolean descending, int rows) {}
}
