package dev.lantern.common.warmup;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Initializes classes before the JIT needs them. Optimized code that reaches a class which was not
 * loaded when it was compiled is discarded, and a takeover reaches many (journal/takeover-gap.md).
 */
public final class ClassPreloader {
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /**
   * Initializes every class in the jar of each of {@code members}, if the JVM has its optimizing
   * compiler. Call it before the node starts: concurrent static initializers can deadlock.
   */
  public static void initializeJars(Class<?>... members) {
    loadJars(true, members);
  }

  /**
   * Loads and verifies on a new thread what {@link #initializeJars} will initialize. That runs no
   * static initializer, so it is safe at any time.
   */
  public static void startLinkingJars(Class<?>... members) {
    Thread.ofPlatform().daemon().name("class-linker").start(() -> loadJars(false, members));
  }

  private static void loadJars(boolean shouldInitialize, Class<?>... members) {
    if (!WarmUpRunner.hasOptimizingCompiler()) {
      return;
    }
    for (Class<?> member : members) {
      try {
        for (String name : listClassNames(member)) {
          // Reflection links a class.
          var _ =
              Class.forName(name, shouldInitialize, member.getClassLoader()).getDeclaredFields();
        }
      } catch (IOException | URISyntaxException | ClassNotFoundException e) {
        throw new IllegalStateException("Cannot read the jar of " + member, e);
      }
    }
  }

  private static List<String> listClassNames(Class<?> member)
      throws IOException, URISyntaxException {
    File file = new File(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarFile jar = new JarFile(file)) {
      return jar.stream()
          .map(JarEntry::getName)
          .filter(path -> path.endsWith(CLASS_SUFFIX) && !path.contains("-"))
          .map(path -> path.substring(0, path.length() - CLASS_SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
