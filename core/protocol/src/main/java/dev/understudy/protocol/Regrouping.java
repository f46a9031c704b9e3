package dev.understudy.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one decision by which some streams end and others begin with their partitions. A lone
 * partition can be a parent too. A child's log starts at the {@link #base}, an entry that stands
 * for all that came before, so a replica that lacks it takes a copy as it would for any trimmed
 * log.
 *
 * @param parents none if a recovery has begun the child, from whatever its primary held
 * @param baseTerm no parent had a later one
 * @param openings the parents', of which only the terms mean anything here
 */
public record Regrouping(
    List<Parent> parents,
    List<Child> children,
    long baseTerm,
    Member primary,
    List<Member> members,
    Config.Solo solo,
    long forcedAt,
    Openings openings,
    List<Config.Gap> gaps) {
  public static final long BASE_INDEX = 1;

  /** Its primary committed through the end, and nothing after it. */
  public record Parent(int number, EntryId end) {}

  public record Child(int number, PartitionRanges partitions) {}

  public EntryId base() {
    return new EntryId(baseTerm, BASE_INDEX);
  }

  /** Where that parent ended, if it is one. */
  public @Nullable EntryId endOf(int number) {
    return parents.stream()
        .filter(parent -> parent.number == number)
        .map(Parent::end)
        .findFirst()
        .orElse(null);
  }

  /** What the children of parents are born with. A node that hears of one can so store them all. */
  public List<Config> firstConfigs(long born) {
    Config.Evidence evidence = new Config.Evidence(base(), List.of(), openings, gaps);
    return children.stream()
        .map(
            child ->
                new Config(
                    child.number,
                    born,
                    born,
                    primary,
                    members,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    evidence,
                    true,
                    NodeIds.NONE,
                    solo,
                    forcedAt,
                    new Config.OfStream(child.partitions, born, this)))
        .toList();
  }

  Regrouping withChildren(List<Child> others) {
    return new Regrouping(
        parents, others, baseTerm, primary, members, solo, forcedAt, openings, gaps);
  }

  @Override
  public String toString() {
    return "%s from %s"
        .formatted(
            children.stream().map(Child::number).toList(),
            parents.stream().map(each -> each.number + " at " + each.end.index()).toList());
  }
}
