package dev.understudy.state.imports;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.understudy.marks.ExpectedToFail;
import dev.understudy.state.machine.NoteImports.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A file is words here. "?" is a bad line, "_" a blank one, and the call of "!x" fails. */
class SurveyTest {
  private final List<Note> notes = new ArrayList<>();
  private final Map<Long, Long> passed = new HashMap<>();
  private final Map<String, Long> madeMillis = new HashMap<>();
  private long nowMillis;
  private long code = 1;
  private boolean isDeclaredNew;
  private boolean retries;

  /** Whether calls no longer fail. */
  private boolean isMended;

  private String run(String file) {
    return String.join(" ", run(List.of(file.split(" ")), false, Integer.MAX_VALUE));
  }

  /** Returns the lines that took effect, and is interrupted after so many calls. */
  private List<String> run(List<String> words, boolean startsOver, int calls) {
    Ledger ledger = new Ledger();
    notes.forEach(ledger::add);
    if (startsOver) {
      ledger.startOver();
    }
    Survey survey =
        new Survey(ledger, new Survey.Occasion(++nowMillis, code, isDeclaredNew, retries));
    List<Line> lines = new ArrayList<>();
    for (int at = 0; at < words.size(); at++) {
      if (words.get(at).equals("?")) {
        survey.addBad(at + 1L);
      } else if (!words.get(at).equals("_")) {
        lines.add(new Line(at + 1L, Line.mix(1, words.get(at).hashCode()), 0, new byte[0]));
        survey.add(lines.get(lines.size() - 1));
      }
    }
    Survey.Plan plan = survey.finish();
    notes.addAll(ledger.planned());
    List<String> applied = new ArrayList<>();
    for (Survey.Job job : plan.jobs()) {
      for (Line line : lines) {
        boolean isNext = line.number() > passed.getOrDefault(job.part.job(), 0L);
        if (job.runs(line.number()) && isNext && calls-- > 0) {
          passed.put(job.part.job(), line.number());
          String word = words.get((int) line.number() - 1);
          if (word.startsWith("!") && !isMended) {
            notes.add(Ledger.noteOfFailure(job.part, line));
          } else {
            applied.add(word);
            madeMillis.put(word, job.madeMillis(line.number()));
          }
        }
      }
    }
    return applied;
  }

  private void assertRefused(String file) {
    assertThrows(IllegalArgumentException.class, () -> run(file));
  }

  @Test
  void onlyMendedAndAppendedLinesRunAgain() {
    assertEquals("a c e", run("? a !b c ? e"));
    assertEquals("", run("? a !b c ? e"));
    assertEquals("x", run("x a !b c _ e _"));
    assertEquals("b f", run("x a b c _ e _ f"));
    assertEquals("d", run("x a b c d e _ f"));
    assertEquals("", run("x a b c d e _ f"));
  }

  @Test
  void aFileWhoseImportedLinesHaveChangedIsRefused() {
    assertEquals("a b c d", run("a b ? c d"));
    assertRefused("a b c d");
    assertRefused("a B ? c d");
    assertRefused("new a b ? c d");
    assertRefused("a b ? c");
    assertEquals("x", run("a b x c d"));
    assertRefused("a b y c d");
    assertEquals("", run("a b ? c d"));
    assertRefused("a b ? c d e");
  }

  @Test
  void aFileThatSharesALineRunsOnlyOnceItIsDeclaredNew() {
    assertEquals("a b c", run("a b c"));
    assertRefused("a y z");
    isDeclaredNew = true;
    assertEquals("a y z", run("a y z"));
    assertEquals("", run("a y z"));
    isDeclaredNew = false;
    assertEquals("", run("a y z"));
  }

  @Test
  void anAppendedLineMayBeLikeOneOfItsOwnFile() {
    assertEquals("a b", run("a b"));
    assertEquals("a", run("a b a"));
  }

  @Test
  void theLinesOfLaterPartsAreKnownToo() {
    assertEquals("a", run("a"));
    assertEquals("b c d", run("a b c d"));
    assertRefused("c new");
    assertEquals("", run("a"));
  }

  @Test
  void noCopyOfAnEndOrOfAStretchOfALargeFilePasses() {
    int lines = 20 * Fingerprints.MOST + 7;
    List<String> file = IntStream.range(0, lines).mapToObj(at -> "" + at).toList();
    assertEquals(lines, run(file, false, lines).size());
    List<String> shuffled = new ArrayList<>(file.subList(5000, 9000));
    Collections.shuffle(shuffled, new Random(1));
    List<List<String>> copies =
        new ArrayList<>(List.of(file.subList(0, 1), file.subList(lines - 1, lines), shuffled));
    for (int from = 1000; from < 1040; from++) {
      copies.add(file.subList(from, from + lines / 4096));
    }
    for (List<String> copy : copies) {
      assertThrows(IllegalArgumentException.class, () -> run(copy, false, 0));
    }
  }

  @Test
  void norDoesAShortPieceFromItsMiddle() {
    assertEquals(List.of(), repeatedPieces(List.of()), "lines that ran twice");
    isDeclaredNew = true;
    assertEquals("new", run("new"));
  }

  @Test
  @ExpectedToFail(
      value = "only some lines of a large file are noted",
      with = "^lines that ran twice")
  void norDoesOneAmongNewLines() {
    List<String> added = IntStream.range(0, 100).mapToObj(at -> "new" + at).toList();
    assertEquals(List.of(), repeatedPieces(added), "lines that ran twice");
  }

  /** Imports a large file, and then pieces of it, each with those lines behind it. */
  private List<String> repeatedPieces(List<String> added) {
    int lines = 20 * Fingerprints.MOST + 7;
    List<String> file = IntStream.range(0, lines).mapToObj(at -> "" + at).toList();
    assertEquals(lines, run(file, false, lines).size());
    List<String> repeated = new ArrayList<>();
    for (int from = 1000; from < 1009; from += 3) {
      try {
        List<String> piece = new ArrayList<>(file.subList(from, from + 3));
        piece.addAll(added);
        repeated.addAll(run(piece, false, 3));
      } catch (IllegalArgumentException refused) {
        // That is as good as running nothing.
      }
    }
    return repeated;
  }

  @Test
  void startingOverWithItsBeginningDoesNotRepeatAFile() {
    assertEquals("a b c", run("a b c"));
    assertEquals(List.of("a"), run(List.of("a"), true, 1));
    assertRefused("a b c");
  }

  @Test
  void aFailedLineRunsAgainWithOtherCodeOrOnRequestAndKeepsItsDate() {
    assertEquals("a c", run("a !b ? !d c"));
    code++;
    assertEquals("", run("a !b ? !d c"));
    isMended = true;
    assertEquals("", run("a !b ? !d c"));
    code++;
    assertEquals("!b x !d e", run("a !b x !d c e"));
    assertEquals(Map.of("a", 1L, "c", 1L, "!b", 1L, "x", 1L, "!d", 1L, "e", 4L), madeMillis);
    code++;
    assertEquals("", run("a !b x !d c e"));

    isMended = false;
    assertEquals("p", run("p !q"));
    isMended = true;
    retries = true;
    assertEquals("!q", run("p !q"));
    assertEquals("", run("p !q"));
  }

  @Test
  void noDeclarationPassesMostOfAKnownFile() {
    isDeclaredNew = true;
    assertEquals("a b c", run("? a b c"));
    assertRefused("a b c");
  }

  @Test
  void aTrialThatFailedAltogetherIsContinuedAndNotTriedAgain() {
    assertEquals("", run("!a !b"));
    code++;
    isMended = true;
    assertEquals("!a !b c", run("!a !b c"));
    assertEquals("", run("!a !b"));
  }

  @Test
  void aFailedLineThatALaterFileHasRunIsNotTriedAgain() {
    assertEquals("a c", run("a !b c"));
    isMended = true;
    isDeclaredNew = true;
    assertEquals("x y !b", run("x y !b"));
    isDeclaredNew = false;
    code++;
    assertRefused("a !b c");
  }

  @Test
  void aBadLastLineKeepsItsDateOnceItIsMended() {
    assertEquals("a", run("a ?"));
    assertEquals("b c", run("a b c"));
    assertEquals(Map.of("a", 1L, "b", 1L, "c", 2L), madeMillis);
  }

  @Test
  void scatteredLinesAreTriedAgainInPartsThatFitAWrite() {
    List<String> file =
        IntStream.range(0, 6 * Survey.MOST_SPANS)
            .mapToObj(at -> (at % 2 == 0 ? "!" : "") + at)
            .toList();
    assertEquals(file.size() / 2, run(file, false, file.size()).size());
    code++;
    isMended = true;
    int earlier = notes.size();

    assertEquals(file.size() / 2, run(file, false, file.size()).size());
    assertEquals(3, notes.size() - earlier);
    assertEquals(List.of(), run(file, false, file.size()));
  }

  @Test
  void aNewFileIsDeclaredBesideAPartWithoutFingerprints() {
    Ledger released = new Ledger();
    released.plan(new Part(7, 0, 0, List.of(new Part.Span(1, 9)), 7, List.of(), 0, 0, 0));
    notes.addAll(released.planned());
    assertRefused("a");
    isDeclaredNew = true;
    assertEquals("a", run("a"));
  }

  @Test
  void codeThatWasNotNotedHasNotChanged() {
    code = 0;
    assertEquals("a", run("a !b"));
    code = 1;
    isMended = true;
    assertEquals("", run("a !b"));
  }

  @Test
  void aLineThatWasMendedInAFileOfItsOwnIsNotRepeated() {
    assertEquals("a c", run("a ? c"));
    assertEquals("b", run("b"));
    assertRefused("a b c");
    assertEquals("", run("a _ c"));
  }

  @Test
  void aFileThatFailedAltogetherStandsForNoOther() {
    assertEquals("", run("!a"));
    assertEquals("x y", run("x y"));
    assertEquals("p q", run("p q"));
    assertEquals("a", run("a"));
    assertEquals("", run("x y"));
  }

  @Test
  void aRunThatStartedOverIsTheOneThatGoesOn() {
    List<String> file = List.of("a", "b", "c");
    assertEquals(file, run(file, false, 3));
    assertEquals(List.of("a"), run(file, true, 1));
    assertEquals("b c", run("a b c"));
    assertEquals(file, run(file, true, 3));
  }

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLineTakesEffectOnceWhateverIsMendedOrInterrupted(int seed) {
    Random random = new Random(seed);
    List<String> file = new ArrayList<>(List.of("first"));
    List<String> applied = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      for (int more = random.nextInt(6); more > 0; more--) {
        file.add(random.nextInt(6) == 0 ? "_" : anyLine(random));
      }
      code += random.nextInt(2);
      boolean ends = round == 7 || random.nextBoolean();
      applied.addAll(run(file, false, ends ? Integer.MAX_VALUE : random.nextInt(5)));
      for (int at = 0; at < file.size() && round < 7; at++) {
        boolean wasNamed = file.get(at).equals("?") || (ends && file.get(at).startsWith("!"));
        if (wasNamed && random.nextBoolean()) {
          file.set(at, anyLine(random));
        }
      }
    }
    assertEquals(
        file.stream().filter(word -> Character.isLetter(word.charAt(0))).sorted().toList(),
        applied.stream().sorted().toList());
  }

  private static String anyLine(Random random) {
    return List.of("?", "!" + random.nextInt(), "w" + random.nextInt()).get(random.nextInt(3));
  }
}
