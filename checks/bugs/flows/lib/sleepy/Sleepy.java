import dev.understudy.remote.*;

/** A consumer whose handler takes the milliseconds that its event says, and those of the second word. */
public class Sleepy {
  public static void main(String[] words) {
    Cluster.connect(words[0]).events(Hub.Note.class).consume("pushes", 32, note -> {
      System.out.println("began " + note.key());
      Thread.sleep(Long.parseLong(words[1]) + Long.parseLong(note.value().text()));
      System.out.println("handled " + note.key());
    }).ended().join();
  }
}
