package dev.understudy.node.link;

import dev.understudy.node.link.PeerMessage.Align;
import dev.understudy.node.link.PeerMessage.Alignment;
import dev.understudy.node.link.PeerMessage.Configure;
import dev.understudy.node.link.PeerMessage.Lacks;
import dev.understudy.node.link.PeerMessage.Open;
import dev.understudy.node.link.PeerMessage.Opened;
import dev.understudy.protocol.Config;
import dev.understudy.protocol.EntryId;
import dev.understudy.protocol.Era;
import dev.understudy.protocol.LogSummary;
import dev.understudy.protocol.NodeAddress;
import dev.understudy.protocol.Standing;
import dev.understudy.protocol.report.ConfigList;
import dev.understudy.protocol.wire.Decoder;
import dev.understudy.protocol.wire.Encoder;
import dev.understudy.protocol.wire.MalformedException;
import dev.understudy.protocol.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire forms of the messages that a failure sends for each partition, which a derived codec
 * would build by reflection. The partitions that two nodes share mostly change alike, so a frame
 * carries one configuration with its era and addresses, and a few bytes for each that follows it.
 */
final class RoleCodecs {
  private static final Alignment[] ALIGNMENTS = Alignment.values();
  private static final Standing[] STANDINGS = Standing.values();

  /** Set beside a standing, from the second feature level. */
  private static final int END_FOLLOWS = 0x40;

  private RoleCodecs() {}

  static void encodeConfigure(Configure news, Encoder out) {
    if (out.precedent() instanceof Configure model
        && model.era().equals(news.era())
        && model.config().isModelOf(news.config())) {
      ConfigList.encodeAlike(news.config(), model.config(), out.putBoolean(true));
      return;
    }
    out.setPrecedent(news);
    ConfigList.CODEC.encode(List.of(news.config()), out.putBoolean(false));
    out.putSigned(news.era().epoch()).putSigned(news.era().leap());
    NodeAddress.encode(news.addresses(), out);
  }

  static Configure decodeConfigure(Decoder in) {
    if (in.getBoolean()) {
      if (!(in.precedent() instanceof Configure model)) {
        throw new MalformedException("a configuration is like one that its frame lacks");
      }
      return new Configure(
          ConfigList.decodeAlike(model.config(), in), model.era(), model.addresses());
    }
    List<Config> configs = ConfigList.CODEC.decode(in);
    if (configs.size() != 1) {
      throw new MalformedException("a peer passes on " + configs.size() + " configurations as one");
    }
    Era era = new Era(in.getSigned(), in.getSigned());
    Configure news = new Configure(configs.get(0), era, NodeAddress.decode(in));
    in.setPrecedent(news);
    return news;
  }

  static void encodeAlign(Align align, Encoder out) {
    out.putVar(align.partition()).putByte(align.how().ordinal());
    out.putVar(align.index()).putVar(align.term()).putVar(align.primaryLastIndex());
  }

  static Align decodeAlign(Decoder in) {
    return new Align(
        in.getVarInt(),
        Records.choose(ALIGNMENTS, in.getByte()),
        in.getVar(),
        in.getVar(),
        in.getVar());
  }

  private static void encodeTerms(LogSummary log, Encoder out) {
    out.putVar(log.runs().size());
    for (LogSummary.Run run : log.runs()) {
      out.putVar(run.firstIndex()).putVar(run.term());
    }
  }

  private static List<LogSummary.Run> decodeTerms(Decoder in) {
    List<LogSummary.Run> runs = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      runs.add(new LogSummary.Run(in.getVar(), in.getVar()));
    }
    if (runs.isEmpty()) {
      throw new MalformedException("a peer describes a log without a base");
    }
    return runs;
  }

  static void encodeLacks(Lacks lacks, Encoder out) {
    encodeTerms(lacks.shelf(), out);
    out.putVar(lacks.partition()).putVar(lacks.ticket()).putVar(lacks.shelf().lastIndex());
    out.putVar(lacks.throughIndex());
  }

  static Lacks decodeLacks(Decoder in) {
    List<LogSummary.Run> runs = decodeTerms(in);
    return new Lacks(in.getVarInt(), in.getVar(), new LogSummary(runs, in.getVar()), in.getVar());
  }

  static void encodeOpened(Opened opened, Encoder out) {
    encodeTerms(opened.log(), out);
    out.putVar(opened.partition()).putVar(opened.ticket()).putVar(opened.log().lastIndex());
    EntryId end = opened.endBeforeDamage();
    out.putByte(opened.standing().ordinal() | (end == null ? 0 : END_FOLLOWS));
    out.putVar(opened.commitIndex()).putVar(opened.graceNanos());
    if (end != null) {
      out.putVar(end.term()).putVar(end.index());
    }
  }

  static Opened decodeOpened(Decoder in) {
    List<LogSummary.Run> runs = decodeTerms(in);
    int partition = in.getVarInt();
    long ticket = in.getVar();
    LogSummary log = new LogSummary(runs, in.getVar());
    int standing = in.getByte();
    return new Opened(
        partition,
        ticket,
        log,
        Records.choose(STANDINGS, standing & ~END_FOLLOWS),
        in.getVar(),
        in.getVar(),
        (standing & END_FOLLOWS) == 0 ? null : new EntryId(in.getVar(), in.getVar()));
  }

  static void encodeOpen(Open open, Encoder out) {
    encodeConfigure(open.news(), out.putSigned(open.ticket()).putBoolean(open.forEvidence()));
  }

  static Open decodeOpen(Decoder in) {
    long ticket = in.getSigned();
    boolean forEvidence = in.getBoolean();
    return new Open(decodeConfigure(in), ticket, forEvidence);
  }
}
