# Injecting faults into real processes

A drill has to run anywhere that the product does, without root. That rules out packet filters, `tc` and
device-mapper, which were not tried. Signals give kill, pause and restart. Everything else happens in a wrapper
of the environment inside each process, which is loaded only if the scenario needs it.

- **Frames are held, never dropped.** A TCP user sees late data or silence. Dropping a frame would test a
  network that does not exist.
- **A cut is applied by the dialer**, in both directions, because only the dialer knows who is at the other end.
- **A power loss undoes writes.** The simpler way is to hold writes in memory until their sync and then kill the
  process, but then a plain `kill` would lose them too, and it must not. So writes go through, the old bytes are
  remembered until the sync, and deleted files are kept as links until the directory is synced.
- **The dead process stays, frozen,** until its machine returns. Killing it would reset its connections, which
  is other evidence than a dead machine gives.
- **Control is a file, and the tether is standard input.** Anyone can write the file, so outside checks can use
  it. A process ends when its standard input closes, so a drill that is itself killed leaves nothing running
  except what it had frozen.

What it misses: RocksDB writes its files itself, so only the emulator's twin of that store loses unsynced data.
A frozen process's kernel still accepts connections, which a dead machine's does not. It is kept from acknowledging on the open
ones by a hop limit that no packet meets ([early-verdicts.md](early-verdicts.md)).

## A slow failover that was the machine

In the first run of `checks/bench/faults drill`, a power loss, a wipe and a rollback of one node each cost 2.8 to 3.0 s,
where a pause cost 1.4 s. That looked like a timer. Ten more runs gave 0.9 to 1.5 s nine times, and 2.9 s once.
In that one the managers also lost their leader, and a second stall of over 700 ms came 12 s later with no
fault. The machine's load was 60 to 90 on 20 cores throughout. The logs of the first three were not kept, so
that they had the same cause is an inference.

`local-rack-loss.toml` showed the same more plainly. At a load of 45 its longest wait was 1.1 s. At a load of 90 to
100 on 20 cores it failed twice, with 6.6 s and 5.0 s, and with every answer right. In the second of those, the
kernel's scheduler statistics had each node's loop running for 2.2 s and waiting for a core for 22 s, and writes
waited 1.6 s before any fault. A drill now says so when its machine is that busy.
