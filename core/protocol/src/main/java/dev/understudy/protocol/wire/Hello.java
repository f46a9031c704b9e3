package dev.understudy.protocol.wire;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.protocol.Member;
import dev.understudy.protocol.NodeIds;

/**
 * The first frame in each direction of every connection.
 *
 * @param cluster the cluster's id, or 0 from a side that has yet to learn it
 * @param sender the node or manager that speaks; {@link Member#NOBODY} from a client
 * @param refusal why the accepting side will close the connection, or empty
 * @param revision tells the releases from before feature levels, so that each is refused in words.
 *     Release 0.1.0 sends none, which counts as 0.
 * @param levels zeros from those releases. They do not bind a client, which gets only the messages
 *     that it asks for.
 */
public record Hello(
    long cluster, Purpose purpose, Member sender, String refusal, int revision, Levels levels) {
  /** The version of every wire format that clients use. */
  public static final int PROTOCOL_VERSION = 1;

  /**
   * That of servers and operators. An earlier release accepts any later revision, and only another
   * version keeps it from reading the messages that follow a greeting.
   */
  private static final int SERVERS_VERSION = 3;

  /** Each side of a connection needs it of the other. */
  static final int REVISION = 6;

  private static final int MAGIC = 0x59445355;
  private static final Codec<Body> BODY = Records.codec(Body.class);
  private static final Codec<Levels> LEVELS = Records.growing(Levels.class);

  static final Codec<Hello> CODEC =
      Codec.of(
          (hello, out) -> {
            Body body = new Body(hello.cluster, hello.purpose, hello.sender, hello.refusal);
            BODY.encode(body, out.putInt(MAGIC).putInt(hello.version()));
            LEVELS.encode(hello.levels, out.putVar(hello.revision));
          },
          in -> {
            if (in.getInt() != MAGIC) {
              throw new MalformedException("the other side does not speak Understudy's protocol");
            }
            int version = in.getInt();
            if (version < PROTOCOL_VERSION || version > SERVERS_VERSION) {
              throw new MalformedException(
                  "protocol version " + version + " cannot talk to version " + PROTOCOL_VERSION);
            }
            Body body = BODY.decode(in);
            int revision = in.remaining() > 0 ? in.getVarInt() : 0;
            Levels levels = in.remaining() > 0 ? LEVELS.decode(in) : new Levels(0, 0);
            return new Hello(
                body.cluster, body.purpose, body.sender, body.refusal, revision, levels);
          });

  /** Every release must be able to read why it is refused. */
  private int version() {
    return purpose.isOpenTo(Rights.CLIENT) || !refusal.isEmpty()
        ? PROTOCOL_VERSION
        : SERVERS_VERSION;
  }

  /** Why its sender is too old to talk to, or empty. */
  String objectionToRevision(boolean dialed) {
    if (!purpose.isOpenTo(Rights.CLIENT) || !dialed) {
      return revision >= REVISION
          ? ""
          : "an earlier release and this one cannot work together: stop every node and manager,"
              + " and start them all with the new release";
    }
    return revision >= REVISION
        ? ""
        : "this client's release is too old for the cluster: upgrade the client";
  }

  /** Why a dialer with that certificate may not greet so, or empty. */
  String objectionToDialer(Identity certified) {
    Identity dialer = dialerAs(certified);
    if (!purpose.isOpenTo(dialer.rights())) {
      return "a " + dialer.rights() + " certificate may not be used for " + purpose;
    }
    // Callers give no name, and nor does a manager that looks for others to rebuild with.
    boolean mayBeNameless = purpose.isOpenTo(Rights.CLIENT) || dialer.rights() == Rights.MANAGER;
    return mayBeNameless && sender.equals(Member.NOBODY) ? "" : objectionToName(dialer);
  }

  /** A manager's certificate also serves its log keeper, which is a node where it follows logs. */
  Identity dialerAs(Identity certified) {
    boolean isItsLogKeeper =
        certified.rights() == Rights.MANAGER
            && sender.node() == NodeIds.logKeeperOf(certified.id())
            && (purpose == Purpose.REPLICATION || purpose == Purpose.REPORTS);
    return isItsLogKeeper ? new Identity(Rights.NODE, sender.node()) : certified;
  }

  /** Why a listener with that certificate may not answer a dial for that purpose so, or empty. */
  String objectionToListener(Identity listener, Purpose dialed) {
    return dialed.isServedBy(listener.rights())
        ? objectionToName(listener)
        : "the certificate of " + listener + " may not serve " + dialed;
  }

  private String objectionToName(Identity holder) {
    int id = NodeIds.machine(sender.node());
    return holder.rights().namesItsHolder() && holder.id() != id
        ? "the certificate of " + holder + " may not be used under the id " + id
        : "";
  }

  /** What every release sends. */
  private record Body(long cluster, Purpose purpose, Member sender, String refusal) {}

  /** Which family of messages a connection carries. */
  public enum Purpose {
    /** From a client to a node. */
    CALLS,
    /** From a client to a manager. */
    ROUTES,
    /** From an operator to a manager. */
    OPERATIONS,
    /** Between nodes. */
    REPLICATION,
    /** From a node or an operator to a node, for state. */
    COPY,
    /** From a node to a manager. */
    REPORTS,
    /** Between managers. */
    RAFT,
    /** From an operator to a node, to back a partition up or restore it. */
    BACKUPS,
    /** From an operator to a node, for committed entries. */
    LOGS,
    /** From a client to a node, to hear of events. */
    WATCHES,
    /** Between nodes, for messages between keys. */
    MAIL,
    /** From a client to a node, for the events of consumer groups. */
    CONSUMERS,
    /** From a node to a manager, for calls to a primary that it cannot reach. From level 3. */
    TUNNEL,
    /** Between a node and a manager, for messages that no chain of nodes carries. From level 4. */
    MAIL_TUNNEL;

    boolean isOpenTo(Rights rights) {
      return rights == Rights.ALL
          || switch (this) {
            case CALLS, WATCHES, CONSUMERS, ROUTES -> true;
            case OPERATIONS, BACKUPS -> rights == Rights.OPERATOR;
            case COPY, LOGS -> isServedBy(rights) || rights == Rights.OPERATOR;
            case REPLICATION, RAFT, MAIL -> isServedBy(rights);
            case REPORTS, TUNNEL, MAIL_TUNNEL -> rights.isServer();
          };
    }

    boolean isServedBy(Rights rights) {
      return rights == Rights.ALL
          || rights == Rights.SERVER
          || switch (this) {
            case CALLS, WATCHES, CONSUMERS, REPLICATION, COPY, BACKUPS, LOGS, MAIL ->
                rights == Rights.NODE;
            case ROUTES, OPERATIONS, REPORTS, RAFT, TUNNEL -> rights == Rights.MANAGER;
            case MAIL_TUNNEL -> rights.isServer();
          };
    }
  }
}
