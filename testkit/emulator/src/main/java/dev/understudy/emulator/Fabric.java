package dev.understudy.emulator;

import dev.understudy.env.Address;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Who can reach whom. It changes only between windows, so every thread may read it. */
final class Fabric {
  private final Hardware hardware;
  private final Map<String, Machine> hosts = new HashMap<>();
  private final Map<Integer, Uplink> uplinks = new HashMap<>();
  private final Map<Long, Cut> cuts = new LinkedHashMap<>();
  private long cutCount;

  record Uplink(Bandwidth out, Bandwidth in) {}

  /** It loses the packets that carry at least so many bytes. */
  private record Cut(BitSet senders, BitSet receivers, long fromBytes) {}

  Fabric(Hardware hardware) {
    this.hardware = hardware;
  }

  void plugIn(Machine machine) {
    if (hosts.putIfAbsent(machine.name(), machine) != null) {
      throw new IllegalArgumentException("there is already a machine named " + machine);
    }
  }

  @Nullable Uplink uplink(int rack) {
    long mbit = hardware.uplinkMbit();
    if (mbit == 0 || rack == Machine.NO_RACK) {
      return null;
    }
    return uplinks.computeIfAbsent(
        rack, key -> new Uplink(new Bandwidth(mbit), new Bandwidth(mbit)));
  }

  void move(Machine machine) {
    hosts.put(machine.address().host(), machine);
  }

  @Nullable Machine find(Address address) {
    return hosts.get(address.host());
  }

  /** Whether a packet with so many bytes of a stream gets through. */
  boolean carries(Machine sender, Machine receiver, long bytes) {
    if (sender == receiver) {
      return true;
    }
    if (sender.isolated || receiver.isolated || !receiver.powered) {
      return false;
    }
    if (!cuts.isEmpty()) {
      for (Cut cut : cuts.values()) {
        if (bytes >= cut.fromBytes()
            && cut.senders().get(sender.index())
            && cut.receivers().get(receiver.index())) {
          return false;
        }
      }
    }
    return true;
  }

  Runnable cut(Collection<Machine> senders, Collection<Machine> receivers, long fromBytes) {
    long id = cutCount++;
    cuts.put(id, new Cut(indexes(senders), indexes(receivers), fromBytes));
    return () -> cuts.remove(id);
  }

  void healCuts() {
    cuts.clear();
  }

  private static BitSet indexes(Collection<Machine> machines) {
    BitSet set = new BitSet();
    machines.forEach(machine -> set.set(machine.index()));
    return set;
  }
}
