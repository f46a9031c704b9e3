package dev.understudy.process.code;

import dev.understudy.runtime.Leash;
import dev.understudy.settings.OtherBuild;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Loads a service's classes with a look at the {@link Leash} in each method and each loop. Java
 * cannot stop a thread, but a call that spins or allocates in its own code then ends when it is
 * dropped. The size of each new array is checked too, and {@code System.exit} only fails the call.
 */
public final class LeashedLoader extends URLClassLoader {
  private static final int MAJOR_VERSION_OFFSET = 6;
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** A jar may bundle these, but must see the framework's annotations, and write to its log. */
  private static final Pattern SHARED =
      Pattern.compile("(dev/understudy|org/jspecify|org/slf4j)/.*");

  /** The types whose values no call can change. A logger belongs to the process. */
  private static final Pattern CONSTANT =
      Pattern.compile(
          "[ZBCSIJFD]|L(java/(lang/String|math/Big\\w+|time/(Duration|Instant)|util/regex/Pattern)|org/slf4j/Logger);");

  private static final AtomicLong LOADERS = new AtomicLong();

  /** It rises with each loader, and is negative for a version that is not the node's own. */
  final long rank;

  private final boolean followsManifests;

  /** The names of the classes whose static initialisers have ended well, in any generation. */
  private final Set<String> everInitialised;

  /** The names of those whose static initialisers have yet to, in this one. */
  private final Set<String> uninitialised = ConcurrentHashMap.newKeySet();

  /** The names of those in which a call could leave something for later ones. */
  private final Set<String> changeable = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Watcher watcher;

  /** Hears, on any thread, what decides whether classes must and can be loaded anew. */
  interface Watcher {
    /** A class is about to be loaded in which a call could leave something for later ones. */
    void onChangeableField();

    /** A static initialiser that ended well in an earlier generation has thrown. */
    void onUnrepeatable(String className, Throwable failure);
  }

  public LeashedLoader(List<Path> classpath) {
    this(urlsOf(classpath), true, true, ConcurrentHashMap.newKeySet());
  }

  /** For copies, whose manifests may name the files that they were copied from. */
  static LeashedLoader confinedTo(List<Path> classpath, boolean isOwnVersion) throws IOException {
    return new LeashedLoader(
        plainUrlsOf(classpath), false, isOwnVersion, ConcurrentHashMap.newKeySet());
  }

  boolean isConfinedTo(List<Path> classpath) throws IOException {
    return !followsManifests && Arrays.equals(getURLs(), plainUrlsOf(classpath));
  }

  private static URL[] plainUrlsOf(List<Path> classpath) throws IOException {
    List<Path> plain = new ArrayList<>();
    for (Path entry : classpath) {
      // The URLs of resources have no dots, and must start with those of the entries.
      plain.add(entry.toRealPath());
    }
    return urlsOf(plain);
  }

  /** A loader of the same files, which has yet to load any class. */
  LeashedLoader anew() {
    return new LeashedLoader(getURLs(), followsManifests, rank > 0, everInitialised);
  }

  /** The watcher also hears of the classes that have been loaded so far. */
  void tell(Watcher given) {
    watcher = given;
    if (!changeable.isEmpty()) {
      given.onChangeableField();
    }
  }

  /** Without those whose initialiser a look at their fields would run, or wait for. */
  List<Class<?>> withChangeableFields() {
    return changeable.stream()
        .filter(name -> !uninitialised.contains(name))
        .<Class<?>>flatMap(name -> Stream.ofNullable(findLoadedClass(name)))
        .toList();
  }

  boolean hasUninitialisedClass() {
    return !uninitialised.isEmpty();
  }

  /** Only rewritten classes call it, at the end of their static initialisers. */
  public static void onInitialised() {
    Class<?> type = STACK.getCallerClass();
    LeashedLoader loader = (LeashedLoader) type.getClassLoader();
    loader.uninitialised.remove(type.getName());
    loader.everInitialised.add(type.getName());
  }

  /** The same for one that throws. A lack of stack is the fault of the call that needed it. */
  public static void onInitialiserFailed(Throwable failure) {
    Class<?> type = STACK.getCallerClass();
    LeashedLoader loader = (LeashedLoader) type.getClassLoader();
    Watcher told = loader.watcher;
    if (told != null
        && !(failure instanceof StackOverflowError)
        && loader.everInitialised.contains(type.getName())) {
      told.onUnrepeatable(type.getName(), failure);
    }
  }

  private static URL[] urlsOf(List<Path> classpath) {
    return classpath.stream().map(OtherBuild::url).toArray(URL[]::new);
  }

  private LeashedLoader(
      URL[] entries, boolean followsManifests, boolean isOwnVersion, Set<String> everInitialised) {
    super(entries, LeashedLoader.class.getClassLoader());
    rank = (isOwnVersion ? 0 : Long.MIN_VALUE) + LOADERS.incrementAndGet();
    this.followsManifests = followsManifests;
    this.everInitialised = everInitialised;
  }

  /** The service's own libraries come before those that Understudy happens to use too. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      return findLoadedClass(name) == null && findOwn(name.replace('.', '/') + ".class") != null
          ? findClass(name)
          : super.loadClass(name, resolve);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findOwn(name);
    return own != null ? own : super.getResource(name);
  }

  private @Nullable URL findOwn(String name) {
    URL own = SHARED.matcher(name).matches() ? null : findResource(name);
    return own != null && getPlatformClassLoader().getResource(name) == null ? own : null;
  }

  @Override
  public @Nullable URL findResource(String name) {
    try {
      return followsManifests
          ? super.findResource(name)
          : Collections.list(findResources(name)).stream().findFirst().orElse(null);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    return Collections.enumeration(
        Collections.list(super.findResources(name)).stream()
            .filter(found -> followsManifests || isInAnEntry(found.toString()))
            .toList());
  }

  private boolean isInAnEntry(String url) {
    return Arrays.stream(getURLs())
        .map(URL::toString)
        .anyMatch(entry -> url.startsWith(entry.endsWith("/") ? entry : "jar:" + entry + "!/"));
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] plain = file.readAllBytes();
      // A call that was stopped for this time would leave the next one to load them all again.
      Leash.enterInitialiser();
      try {
        for (Class<?> needed : OverflowMarks.NEEDED) {
          Class.forName(needed.getName(), true, this);
        }
        byte[] leashed = leashIfItFits(plain);
        new ClassReader(plain).accept(new Outline(name), ClassReader.SKIP_CODE);
        return defineClass(name, leashed, 0, leashed.length);
      } finally {
        Leash.leaveInitialiser();
      }
    } catch (IOException unreadable) {
      throw new ClassNotFoundException(name, unreadable);
    }
  }

  private static byte[] leashIfItFits(byte[] plain) {
    try {
      return leash(plain);
    } catch (MethodTooLargeException | ClassTooLargeException atTheJvmsLimit) {
      return plain;
    }
  }

  private static byte[] leash(byte[] plain) {
    ClassReader reader = new ClassReader(plain);
    boolean hasFrames = reader.readUnsignedShort(MAJOR_VERSION_OFFSET) >= Opcodes.V1_6;
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access,
              String name,
              String descriptor,
              @Nullable String signature,
              String @Nullable [] exceptions) {
            MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
            return new Checks(
                new OverflowMarks(
                    name.equals("<clinit>") ? new Initialiser(next, hasFrames) : next,
                    // No handler may cover a constructor's call of its parent's.
                    !name.startsWith("<"),
                    hasFrames));
          }
        },
        ClassReader.EXPAND_FRAMES);
    return writer.toByteArray();
  }

  /** Notes what a class has that outlasts its instances. */
  private final class Outline extends ClassVisitor {
    private final String className;
    private boolean isEnum;

    Outline(String className) {
      super(Opcodes.ASM9);
      this.className = className;
    }

    @Override
    public void visit(
        int version,
        int access,
        String name,
        @Nullable String signature,
        @Nullable String parent,
        String @Nullable [] interfaces) {
      isEnum = (access & Opcodes.ACC_ENUM) != 0;
    }

    /** An enum's constants are judged by their own fields. The compiler's tables never change. */
    @Override
    public @Nullable FieldVisitor visitField(
        int access, String name, String type, @Nullable String signature, @Nullable Object value) {
      boolean isShared = isEnum || (access & Opcodes.ACC_STATIC) != 0;
      boolean isConstant =
          (access & Opcodes.ACC_FINAL) != 0
              && ((access & (Opcodes.ACC_ENUM | Opcodes.ACC_SYNTHETIC)) != 0
                  || CONSTANT.matcher(type).matches());
      if (isShared && !isConstant) {
        changeable.add(className);
        Watcher told = watcher;
        if (told != null) {
          told.onChangeableField();
        }
      }
      return null;
    }

    @Override
    public @Nullable MethodVisitor visitMethod(
        int access,
        String name,
        String descriptor,
        @Nullable String signature,
        String @Nullable [] exceptions) {
      if (name.equals("<clinit>")) {
        uninitialised.add(className);
      }
      return null;
    }
  }

  /** Tells the leash where a static initialiser begins, and where it returns or throws. */
  private static final class Initialiser extends MethodVisitor {
    private static final String LOADER = Type.getInternalName(LeashedLoader.class);

    private final Label start = new Label();
    private final boolean hasFrames;

    Initialiser(MethodVisitor next, boolean hasFrames) {
      super(Opcodes.ASM9, next);
      this.hasFrames = hasFrames;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      tell("enterInitialiser");
      super.visitLabel(start);
    }

    @Override
    public void visitInsn(int opcode) {
      if (opcode == Opcodes.RETURN) {
        super.visitMethodInsn(Opcodes.INVOKESTATIC, LOADER, "onInitialised", "()V", false);
        tell("leaveInitialiser");
      }
      super.visitInsn(opcode);
    }

    /** The handler is declared last, so that the initialiser's own come first. */
    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      Label handler = new Label();
      super.visitTryCatchBlock(start, handler, handler, null);
      super.visitLabel(handler);
      if (hasFrames) {
        super.visitFrame(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
      }
      tell("leaveInitialiser");
      super.visitInsn(Opcodes.DUP);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, LOADER, "onInitialiserFailed", "(Ljava/lang/Throwable;)V", false);
      super.visitInsn(Opcodes.ATHROW);
      super.visitMaxs(maxStack, maxLocals);
    }

    private void tell(String method) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(Leash.class), method, "()V", false);
    }
  }

  /** A check leaves the stack as it found it, so the method's frames stay as they are. */
  private static final class Checks extends MethodVisitor {
    private static final int REFERENCE_BYTES = 4;

    private final Set<Label> passed = new HashSet<>();

    Checks(MethodVisitor next) {
      super(Opcodes.ASM9, new JdkCalls(next));
    }

    @Override
    public void visitCode() {
      super.visitCode();
      check("checkEntry");
    }

    @Override
    public void visitLabel(Label label) {
      passed.add(label);
      super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label target) {
      if (passed.contains(target)) {
        check("check");
      }
      super.visitJumpInsn(opcode, target);
    }

    @Override
    public void visitIntInsn(int opcode, int operand) {
      if (opcode == Opcodes.NEWARRAY) {
        // The two lowest bits of a primitive's code give its size.
        checkArray(1 << (operand & 3));
      }
      super.visitIntInsn(opcode, operand);
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      if (opcode == Opcodes.ANEWARRAY) {
        checkArray(REFERENCE_BYTES);
      }
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      super.visitMaxs(maxStack + 3, maxLocals);
    }

    private void checkArray(int elementBytes) {
      super.visitInsn(Opcodes.DUP);
      super.visitIntInsn(Opcodes.BIPUSH, elementBytes);
      visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(Leash.class), "checkArray", "(II)V", false);
    }

    private void check(String method) {
      visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(Leash.class), method, "()V", false);
    }
  }
}
