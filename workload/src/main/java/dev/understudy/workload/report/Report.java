package dev.understudy.workload.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a run. It is immutable. */
public final class Report {
  /** Whether every promise and expectation held. */
  public boolean ok() {
    throw new UnsupportedOperationException();
  }

  /** The broken promises, then the broken expectations. */
  public List<String> violations() {
    throw new UnsupportedOperationException();
  }

  /** A number by its name, or null if it is absent or null. */
  public @Nullable Double number(String name) {
    throw new UnsupportedOperationException();
  }

  /** Adds a value, such as {@code seed} or {@code trace_hash}. */
  public Report with(String name, @Nullable Object value) {
    throw new UnsupportedOperationException();
  }

  public Report with(ClusterCounts counts) {
    throw new UnsupportedOperationException();
  }

  /** Adds promises that other checkers found broken. */
  public Report withViolations(List<String> more) {
    throw new UnsupportedOperationException();
  }

  /** One line. */
  public String toJson() {
    throw new UnsupportedOperationException();
  }

  public String toText() {
    throw new UnsupportedOperationException();
  }

  public static Report fromJson(String json) {
    throw new UnsupportedOperationException();
  }

  /** One report for loads that ran side by side. */
  public static Report merge(List<Report> parts) {
    throw new UnsupportedOperationException();
  }
}
