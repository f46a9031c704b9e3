package dev.understudy.simulation.trace;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.CallMessage;
import dev.understudy.protocol.Config;

/** What a process did, as an event of the trace. */
public sealed interface Step {
  record Configured(Config config) implements Step {
    @Override
    public String toString() {
      return "configured " + Timeline.describe(config);
    }
  }

  record Became(Activity role, long term) implements Step {
    @Override
    public String toString() {
      return "is " + role + " in term " + term;
    }
  }

  record Synced(long index, long term) implements Step {
    @Override
    public String toString() {
      return "synced through " + index + " of term " + term;
    }
  }

  record Applied(long index, String call, CallMessage.Status status) implements Step {
    @Override
    public String toString() {
      return "applied " + index + ", " + call + ": " + status;
    }
  }

  record LogReset(long baseIndex, long baseTerm) implements Step {
    @Override
    public String toString() {
      return "begins its log anew after " + baseIndex + " of term " + baseTerm;
    }
  }

  record CopyReceived(long bytes) implements Step {
    @Override
    public String toString() {
      return "received a full copy of " + bytes + " bytes";
    }
  }

  record CopyDeleted() implements Step {
    @Override
    public String toString() {
      return "deleted its copy";
    }
  }

  record Logged(Environment.Level level, String message) implements Step {
    @Override
    public String toString() {
      return level + " " + message;
    }
  }
}
