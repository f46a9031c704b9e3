import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Made-up chat: a walk through the word pairs of some model-written lines, with rare words,
 * numbers, links and emoji mixed in. It has fewer phrases than people, which flatters a dictionary.
 */
final class ChatText {
  private static final String LINES =
      """
      hey are you still coming tonight or should we move it to Friday? I'm running a bit late, the
      train is stuck outside the station again. ok no worries, we'll get a table and order for you.
      did you see what she posted yesterday lol. I can't believe they actually went through with it!
      Can you pick up milk, eggs and something for dinner on your way home? sure, anything else?
      Happy birthday!! hope you have an amazing day, miss you so much. thanks, that means a lot. The
      meeting got pushed to tomorrow morning so I have time to fix the slides. sounds good to me.
      just landed, waiting for my bag. call me when you get this. sorry I missed your call, was
      driving. what time does the game start? I think around seven but let me check with the others
      first. Mum says the doctor wants to see her again next week, nothing serious though. oh good,
      keep me posted. haha yeah that's exactly what I told him. no idea, maybe ask your brother? he
      usually knows. We finally signed the lease and we get the keys on Monday! congrats, when is
      the party? I sent you the money for the tickets, let me know if it didn't arrive. got it,
      thank you. it's been raining all day and the kids are going crazy. do you want to come over
      for coffee? Not sure I can make it, I've got a terrible cold and haven't slept. feel better
      soon. Your order has shipped and should be there by Thursday. which one do you like more, the
      blue or the green? honestly both look great on you. where did you park the car? behind the
      school, next to the bakery. good night, talk tomorrow. wait what happened? long story, I'll
      tell you later. Could someone review my change before lunch? it keeps failing and I don't
      understand why. we should book the flights now before prices go up. agreed, send me your
      passport details.
      """;
  private static final String[] WORDS = LINES.strip().split("\\s+");
  private static final String[] SYLLABLES =
      ("an ber ca con de di el er for ga ing is ja ka la le li ly ma men mi na ne o per pro ra re ri"
              + " sa se sh st ta ter th tion to un ver wa y")
          .split(" ");
  private static final int RARE_WORDS = 50_000;

  private final Map<String, List<String>> followers = new HashMap<>();
  private final Random random;

  ChatText(Random random) {
    this.random = random;
    for (int i = 0; i < WORDS.length; i++) {
      String next = WORDS[(i + 1) % WORDS.length];
      followers.computeIfAbsent(WORDS[i], any -> new ArrayList<>()).add(next);
    }
  }

  /** Most are short, and a few long. */
  String message() {
    int words = 1 + (int) Math.exp(2 + 0.9 * random.nextGaussian());
    StringBuilder text = new StringBuilder();
    String word = anyWord();
    for (int i = 0; i < words; i++) {
      List<String> next = followers.get(word);
      word = random.nextBoolean() ? anyWord() : next.get(random.nextInt(next.size()));
      text.append(i == 0 ? "" : " ").append(random.nextInt(4) == 0 ? unusual() : word);
    }
    return text.toString();
  }

  private String anyWord() {
    return WORDS[random.nextInt(WORDS.length)];
  }

  private String unusual() {
    int kind = random.nextInt(100);
    if (kind < 2) {
      return "https://example.com/" + Long.toUnsignedString(random.nextLong(), 36);
    } else if (kind < 8) {
      return Integer.toString(random.nextInt(2400));
    } else if (kind < 18) {
      return Character.toString(0x1F600 + random.nextInt(48));
    }
    // A word's rank is drawn by Zipf's law, and spells it.
    long rank = (long) Math.pow(RARE_WORDS, random.nextDouble());
    Random spelling = new Random(rank * 0x9E3779B97F4AL);
    StringBuilder word = new StringBuilder();
    spelling
        .ints(2 + spelling.nextInt(3), 0, SYLLABLES.length)
        .forEach(i -> word.append(SYLLABLES[i]));
    return word.toString();
  }
}
