package dev.understudy.workload.check;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of checking a history.
 *
 * @param findings at most one for each key and rule, earliest first
 * @param unreadKeys the written keys of a file whose last request is a read that got no answer
 */
public record Verdict(long requests, List<Finding> findings, long unreadKeys) {
  private static final int MOST_SHOWN = 20;

  public Verdict(long requests, List<Finding> findings) {
    this(requests, findings, 0);
  }

  /** Whether every key was checked to the end, and none breaks a promise. */
  public boolean ok() {
    return findings.isEmpty() && unreadKeys == 0;
  }

  /** The first few broken promises, and how many more there are. */
  public List<String> violations() {
    List<Finding> certain = findings.stream().filter(Finding::certain).toList();
    List<String> shown =
        new ArrayList<>(certain.stream().limit(MOST_SHOWN).map(Finding::toString).toList());
    if (certain.size() > MOST_SHOWN) {
      shown.add("and " + (certain.size() - MOST_SHOWN) + " more");
    }
    return shown;
  }

  /** Keys with no contradiction found, but no order found either. */
  public long undecidedKeys() {
    return findings.stream().filter(finding -> !finding.certain()).count();
  }

  /** Why one of those is, or null if there is none. */
  public @Nullable String undecidedExample() {
    return findings.stream()
        .filter(finding -> !finding.certain())
        .min(Comparator.comparing(Finding::key))
        .map(Finding::toString)
        .orElse(null);
  }

  /** The same with the findings of only some of the keys. */
  public Verdict on(Predicate<String> keys) {
    return new Verdict(
        requests, findings.stream().filter(each -> keys.test(each.key())).toList(), unreadKeys);
  }

  /** The same, if those keys may not have started empty, as the model does. */
  public Verdict doubting(Predicate<String> keys) {
    return new Verdict(
        requests,
        findings.stream().map(each -> keys.test(each.key()) ? each.onEarlierData() : each).toList(),
        unreadKeys);
  }

  /** The verdict on two histories, each checked alone. */
  public Verdict plus(Verdict other) {
    List<Finding> both = new ArrayList<>(findings);
    both.addAll(other.findings);
    return new Verdict(requests + other.requests, both, unreadKeys + other.unreadKeys);
  }

  public String toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("ok", ok());
    violations().forEach(json.putArray("violations")::add);
    return json.put("requests_checked", requests)
        .put("undecided_keys", undecidedKeys())
        .put("unread_keys", unreadKeys)
        .toString();
  }

  public String toText() {
    List<String> lines = new ArrayList<>();
    violations().forEach(violation -> lines.add("BROKEN: " + violation));
    findings.stream()
        .filter(finding -> !finding.certain())
        .limit(MOST_SHOWN)
        .forEach(finding -> lines.add(finding.toString()));
    if (undecidedKeys() > 0) {
      lines.add("UNDECIDED: " + undecidedKeys() + " keys were only partly checked");
    }
    if (unreadKeys > 0) {
      lines.add(
          "UNREAD: the last read of "
              + unreadKeys
              + " written keys got no answer, so their writes may be lost");
    }
    lines.add((ok() ? "ok: " : "FAILED: ") + requests + " requests checked");
    return String.join("\n", lines);
  }
}
