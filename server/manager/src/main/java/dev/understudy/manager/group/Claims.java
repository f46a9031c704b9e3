package dev.understudy.manager.group;

import dev.understudy.manager.ClusterPlan;
import dev.understudy.protocol.Config;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says who owns each partition after a rebuild, of the configurations that the nodes store. A
 * partition goes to the latest that lists it, and a stream goes on only if that gives it all of its
 * partitions. Otherwise it has ended, in a regrouping of which the rest is not known.
 */
final class Claims {
  /** Those that go on, in order of number. */
  final List<Config> owners = new ArrayList<>();

  private final ClusterPlan plan;
  private final BitSet owned = new BitSet();

  Claims(ClusterPlan plan, Collection<Config> stored, Comparator<Config> oldestFirst) {
    this.plan = plan;
    BitSet claimed = new BitSet();
    for (Config config : stored.stream().sorted(oldestFirst.reversed()).toList()) {
      if (config.partitions().stream().noneMatch(claimed::get)) {
        owners.add(config);
        config.partitions().stream().forEach(owned::set);
      }
      config.partitions().stream().forEach(claimed::set);
    }
    owners.sort(Comparator.comparingInt(Config::partition));
  }

  /**
   * The numbers under which the other partitions wait for an operator. Nobody knows which of them
   * shared a stream, so each waits alone, unless all of one of the plan's streams do.
   */
  List<Integer> leftovers() {
    List<Integer> numbers = new ArrayList<>();
    for (int number : plan.numbers().toArray()) {
      Config.OfStream planned = plan.newStream(number, 0);
      IntStream its = planned == null ? IntStream.of(number) : planned.partitions().stream();
      List<Integer> left = its.filter(each -> !owned.get(each)).boxed().toList();
      numbers.addAll(
          planned != null && left.size() == planned.partitions().size() ? List.of(number) : left);
    }
    return numbers;
  }
}
