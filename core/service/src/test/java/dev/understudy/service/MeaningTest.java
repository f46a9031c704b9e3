package dev.understudy.service;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.api.Codec;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import dev.understudy.service.call.TypedMethod;
import dev.understudy.service.schema.Schema;
import dev.understudy.service.schema.Schemas;
import dev.understudy.service.schema.UpgradeRules;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new version may not give old calls or old rows another meaning. */
@SuppressWarnings({"SameNameButDifferent", "UnusedVariable"}) // Only the declarations count.
class MeaningTest {
  enum Tag {
    WORK,
    HOME
  }

  enum Reordered {
    HOME,
    WORK
  }

  enum Extended {
    WORK,
    PLAY,
    HOME
  }

  record Row(String from, String to) {}

  record Swapped(String to, String from) {}

  record Noted(String from, String to, Optional<String> note) {}

  interface Chat {
    @Write
    default void send(@Key String room, String from, String to) {}
  }

  static final class Swapping {
    interface Chat {
      @Write
      default void send(@Key String room, String to, String from) {}
    }

    record Code(Store store) implements Chat {}
  }

  static final class Renaming {
    interface Chat {
      @Write
      default void send(@Key String room, String sender, String to) {}
    }

    record Code(Store store) implements Chat {}
  }

  record Bare(Store store) implements Chat {}

  record WithRow(Store store, Codec<Row> rows) implements Chat {}

  record WithSwapped(Store store, Codec<Swapped> rows) implements Chat {}

  record WithNoted(Store store, Codec<Long> counts, Codec<Noted> rows) implements Chat {}

  record WithTags(Store store, Codec<Set<Tag>> tags, Codec<Tag> tag) implements Chat {}

  record WithReordered(Store store, Codec<Set<Reordered>> tags, Codec<Tag> tag) implements Chat {}

  record WithExtended(Store store, Codec<Set<Extended>> tags, Codec<Reordered> tag)
      implements Chat {}

  @TempDir private Path scratch;

  private static byte[] schemaOf(Class<?> code) {
    return new NamedService(Services.bind(code), code.getName().length()).schema();
  }

  private static void assertRefused(String reason, Class<?> node, byte[] enabled) {
    String objection = String.valueOf(Schemas.objection(schemaOf(node), enabled));
    assertTrue(objection.contains(reason), objection);
  }

  @Test
  void parametersMayBeRenamedButNotMoved() {
    assertNull(Schemas.objection(schemaOf(Renaming.Code.class), schemaOf(Bare.class)));
    assertRefused("string to, string from", Swapping.Code.class, schemaOf(Bare.class));
  }

  @Test
  void aChangedCodecIsNoticedInTheDataOfAReleaseThatRecordedNone() {
    Schema old = Schema.decode(schemaOf(WithRow.class));
    byte[] recorded = new Schema(old.name(), old.methods(), old.state(), old.settings()).encode();

    assertRefused("Swapped", WithSwapped.class, recorded);
    assertRefused("logged_by", WithRow.class, recorded);
    assertNull(Schemas.objection(schemaOf(Bare.class), recorded));

    byte[] vouched = UpgradeRules.vouchedFor(schemaOf(WithRow.class));
    assertNull(UpgradeRules.objection(vouched, recorded));
    byte[] noted = UpgradeRules.noting(recorded, List.of(recorded, vouched));
    assertNull(UpgradeRules.objection(schemaOf(WithRow.class), noted));
    assertNotNull(UpgradeRules.objection(schemaOf(WithSwapped.class), noted));
  }

  @Test
  void theNamesInTheDebugInformationOfTheClassCountToo() throws Exception {
    byte[] enabled = compiled("-g", "String from, String to");

    assertNull(Schemas.objection(compiled("-g", "String sender, String to"), enabled));
    assertNull(Schemas.objection(compiled("-parameters", "String from, String to"), enabled));
    assertNotNull(Schemas.objection(compiled("-g", "String to, String from"), enabled));
  }

  @Test
  void parametersWithoutNamesMayNotBeMovedEither() throws Exception {
    byte[] running = version(1, compiled("-g:none", "String from, String to"));
    byte[] swapped = compiled("-g:none", "String to, String from");

    assertNull(objectionAfter(running, running));
    assertNotNull(objectionAfter(version(2, swapped), running));
    assertNotNull(UpgradeRules.objectionToUpgrade(swapped, running));
    assertNotNull(objectionAfter(version(2, compiled("-g", "String to, String from")), running));
    assertNotNull(objectionAfter(running, version(2, compiled("-g", "String to, String from"))));
  }

  @Test
  void aStatementThatNoneHasMovedCountsOnlyOnTheWayFromNoNamesToNames() throws Exception {
    String stated = "@SameParameterOrder";
    byte[] nameless = version(1, compiled("-g:none", "String from, String to"));
    byte[] named = version(2, compiled("-g", stated, "String from, String to"));

    assertNull(objectionAfter(named, nameless));
    assertNotNull(
        objectionAfter(
            version(3, compiled("-g:none", stated, "String to, String from")), nameless));
    assertNotNull(
        objectionAfter(version(3, compiled("-g", stated, "String to, String from")), named));
  }

  @Test
  void namesAreNotNeededIfTypesDifferOrTheReleaseBeforeRecordedNoVersion() throws Exception {
    byte[] distinct = compiled("-g:none", "int from, String to");
    byte[] alike = compiled("-g:none", "String from, String to");

    assertNull(objectionAfter(version(2, distinct), version(1, distinct)));
    assertNull(objectionAfter(version(1, alike), version(Versions.UNNAMED, alike)));
  }

  private static byte[] version(long version, byte[] schema) {
    return Schema.decode(schema).withVersions(List.of(version)).encode();
  }

  private static @Nullable String objectionAfter(byte[] node, byte[] admitted) {
    return UpgradeRules.objection(node, UpgradeRules.noting(admitted, List.of(admitted)));
  }

  /** In a cluster that has enabled no codec. */
  private static @Nullable String objectionAfterTrying(byte[] node, byte[] tried) {
    Schema full = Schema.decode(tried);
    byte[] bare = new Schema(full.name(), full.methods(), full.state(), full.settings()).encode();
    return UpgradeRules.objection(node, UpgradeRules.noting(bare, List.of(tried)));
  }

  private byte[] compiled(String option, String parameters) throws Exception {
    return compiled(option, "", parameters);
  }

  private byte[] compiled(String option, String mark, String parameters) throws Exception {
    Path classes = Files.createTempDirectory(scratch, "classes");
    Path file =
        Files.writeString(
            classes.resolve("Code.java"),
            """
            import dev.understudy.api.*;
            %s interface Chat { @Write void send(@Key long room, double weight, %s); }
            record Code(Store store) implements Chat {
              public void send(long room, double weight, %<s) { String local = to; }
            }
            """
                .formatted(mark, parameters));
    assertEquals(
        0, ToolProvider.getSystemJavaCompiler().run(null, null, null, option, file.toString()));
    try (URLClassLoader loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
      return schemaOf(loader.loadClass("Code"));
    }
  }

  @Test
  void aCodecMayGrowButNotChangeOrGo() {
    byte[] enabled = schemaOf(WithRow.class);
    assertNull(Schemas.objection(schemaOf(WithNoted.class), enabled));
    assertRefused("Codec of {string from, string to}", WithSwapped.class, enabled);
    assertRefused("Codec of {string from, string to}", Bare.class, enabled);
  }

  @Test
  void anotherCodecOfTheOldShapeDoesNotHideAChange() throws Exception {
    String twins = "record Done(String from, String to) {} record Pending(%s) {}";
    String both = "Codec<Done> done, Codec<Pending> pending";
    byte[] old = withCodecs(twins.formatted("String from, String to"), both);
    byte[] swapped = withCodecs(twins.formatted("String to, String from"), both);
    byte[] grown = withCodecs(twins.formatted("String from, String to, Optional<Long> n"), both);

    assertNotNull(Schemas.objection(swapped, old));
    assertNotNull(objectionAfterTrying(swapped, old));
    assertNull(Schemas.objection(grown, old));
    assertNull(objectionAfterTrying(grown, old));
    byte[] mixed = Schemas.toEnable(List.of(grown, old), old);
    assertNull(Schemas.objection(old, mixed));
    assertNull(Schemas.objection(grown, mixed));
    assertNotNull(Schemas.objection(swapped, mixed));
  }

  @Test
  void anOldShapeMayBeKeptUnderANewName() throws Exception {
    byte[] old = withCodecs("record Row(String from, String to) {}", "Codec<Row> rows");
    byte[] next =
        withCodecs(
            "record Row(long id) {} record OldRow(String from, String to) {}",
            "Codec<Row> rows, Codec<OldRow> earlier");

    assertNull(Schemas.objection(next, old));
    assertNull(objectionAfterTrying(next, old));
    for (List<byte[]> nodes : List.of(List.of(old, next), List.of(next, old))) {
      byte[] mixed = Schemas.toEnable(nodes, old);
      assertNull(Schemas.objection(old, mixed));
      assertNull(Schemas.objection(next, mixed));
    }
  }

  private byte[] withCodecs(String records, String parameters) throws Exception {
    Path classes = Files.createTempDirectory(scratch, "classes");
    String source =
        """
        import dev.understudy.api.*;
        import java.util.*;
        interface Pay { @Read default int look(@Key String key) { return 0; } }
        record Code(Store store, %s) implements Pay {}
        %s
        """
            .formatted(parameters, records);
    Path file = Files.writeString(classes.resolve("Source.java"), source);
    assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()));
    try (URLClassLoader loader = new URLClassLoader(new URL[] {classes.toUri().toURL()})) {
      return schemaOf(loader.loadClass("Code"));
    }
  }

  @Test
  void whatACodecAddsBindsOnlyOnceEveryNodeHasIt() {
    byte[] old = schemaOf(WithRow.class);
    byte[] next = schemaOf(WithNoted.class);

    byte[] mixed = Schemas.toEnable(List.of(next, old), old);
    assertNull(Schemas.objection(old, mixed));
    assertRefused("Codec", WithSwapped.class, mixed);
    assertRefused("Codec", WithRow.class, Schemas.toEnable(List.of(next, next), mixed));
  }

  @Test
  void constantsByWhichACodecSortsKeepTheirOrder() {
    byte[] enabled = schemaOf(WithTags.class);
    assertNull(Schemas.objection(schemaOf(WithExtended.class), enabled));
    assertRefused("set<(WORK|HOME)>", WithReordered.class, enabled);
  }

  @Test
  void aClusterOfTheLastReleaseLearnsItsCodecs() {
    Schema own = Services.bind(WithRow.class).description();
    byte[] released =
        new Schema(own.name(), own.methods(), own.state(), own.settings())
            .withVersions(List.of(5L))
            .encode();

    assertNull(Schemas.objection(UpgradeRules.vouchedFor(schemaOf(WithRow.class)), released));
    byte[] enabled = Schemas.toEnable(List.of(schemaOf(WithRow.class)), released);
    assertEquals(List.of(5L), Schema.decode(enabled).versions());
    assertRefused("Codec", WithSwapped.class, enabled);
  }

  interface Editor {
    @Read
    default String look(@Key String key, byte[] row) {
      return peek(key, row);
    }

    @Write
    byte[] noted(@Key String key);

    @Write
    String peek(@Key String key, byte[] row);

    @Write
    byte[] rewrite(@Key String key, byte[] row);

    @Write
    byte[] fresh(@Key String key);
  }

  record Editing(Store store, Codec<Row> old, Codec<Noted> next) implements Editor {
    @Override
    public byte[] noted(String key) {
      return next.encode(new Noted("ann", "bob", Optional.of("urgent")));
    }

    @Override
    public String peek(String key, byte[] row) {
      return old.decode(row).to();
    }

    @Override
    public byte[] rewrite(String key, byte[] row) {
      return old.encode(new Row(old.decode(row).from(), "cy"));
    }

    @Override
    public byte[] fresh(String key) {
      return old.encode(new Row("ann", "bob"));
    }
  }

  @Test
  void anOldVersionThatWouldRewriteARowWithoutItsNewFieldIsDropped() {
    BoundService service = Services.bind(Editing.class);
    StateMachine machine = service.open(BindingTest.NO_STORE);
    Object row = call(service, machine, "noted", "k");

    assertEquals("bob", call(service, machine, "peek", "k", row));
    call(service, machine, "rewrite", "k", call(service, machine, "fresh", "k"));
    Error dropped = assertThrows(Error.class, () -> call(service, machine, "rewrite", "k", row));
    assertTrue(dropped.getMessage().contains("a later version"), dropped.getMessage());
  }

  /** Keeps the last row that it has read. */
  static final class Caching implements Editor {
    private final Editing editing;
    private @Nullable Row cached;

    Caching(Store store, Codec<Row> old, Codec<Noted> next) {
      editing = new Editing(store, old, next);
    }

    @Override
    public byte[] noted(String key) {
      return editing.noted(key);
    }

    @Override
    public String peek(String key, byte[] row) {
      cached = editing.old.decode(row);
      return cached.to();
    }

    @Override
    public byte[] rewrite(String key, byte[] row) {
      return editing.old.encode(cached != null ? cached : editing.old.decode(row));
    }

    @Override
    public byte[] fresh(String key) {
      return editing.fresh(key);
    }
  }

  @Test
  void anOldVersionThatWouldRewriteACachedRowWithoutItsNewFieldIsDropped() {
    BoundService service = Services.bind(Caching.class);
    StateMachine machine = service.open(BindingTest.NO_STORE);
    Object row = call(service, machine, "noted", "k");
    call(service, machine, "peek", "k", row);

    assertThrows(Error.class, () -> call(service, machine, "rewrite", "k", row));
  }

  @Test
  void soIsOneThatAReadHasCachedAndNoOtherWriteIs() {
    BoundService service = Services.bind(Caching.class);
    StateMachine machine = service.open(BindingTest.NO_STORE);
    Object row = call(service, machine, "noted", "k");
    byte[] look = service.contract().method("look").encode("k", row);

    machine.read(look);
    call(service, machine, "fresh", "k");
    machine.read(look);

    assertThrows(VersionGap.class, () -> call(service, machine, "rewrite", "k", row));
  }

  private static Object call(
      BoundService service, StateMachine machine, String name, Object... arguments) {
    TypedMethod method = service.contract().method(name);
    return method.decode(machine.write(method.encode(arguments), 0, 0));
  }
}
