package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compiles the product with one bug at a time, and requires the simulator to find it. */
class PlantedBugTest {
  private static final int MAX_SCHEDULE_COUNT = 20_000;
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(PlantedBug.class)
  void findsThePlantedBug(PlantedBug bug) throws Exception {
    compileWithEdits(bug.getEdits());
    Pattern expectedFailure = Pattern.compile(bug.getExpectedFailurePattern());

    try (URLClassLoader loader = createClassLoader()) {
      Method runSchedule =
          loader
              .loadClass(Simulator.class.getName())
              .getMethod("runSchedule", String.class, long.class);
      // findAny would let each thread continue until it finds a failure of its own.
      Queue<String> failures = new ConcurrentLinkedQueue<>();
      LongStream.range(0, MAX_SCHEDULE_COUNT)
          .parallel()
          .filter(_ -> failures.isEmpty())
          .mapToObj(seed -> findFailure(runSchedule, bug.getScheduleKind(), seed))
          .filter(text -> expectedFailure.matcher(text).find())
          .forEach(failures::add);

      assertThat(failures).isNotEmpty();
      System.out.println(bug + ": " + failures.element().lines().findFirst().orElseThrow());
    }
  }

  private void compileWithEdits(List<PlantedBug.Edit> edits) throws IOException {
    Set<String> editedFiles = new LinkedHashSet<>();
    for (PlantedBug.Edit edit : edits) {
      String relativeName = edit.className().replace('.', '/') + ".java";
      String module = relativeName.substring(0, relativeName.indexOf('/'));
      Path original = Path.of("..", module, "src/main/java/dev/lantern", relativeName);
      Path copy = directory.resolve(original.getFileName());
      String source = Files.readString(Files.exists(copy) ? copy : original);
      assertThat(source).containsOnlyOnce(edit.original());
      Files.writeString(copy, source.replace(edit.original(), edit.replacement()));
      editedFiles.add(copy.toString());
    }
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", directory.toString()));
    arguments.addAll(editedFiles);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(status).as("%s", errors).isZero();
  }

  /** Loads the edited classes in preference to the product's. */
  private URLClassLoader createClassLoader() throws IOException {
    List<URL> locations = new ArrayList<>(List.of(directory.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      locations.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(locations.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** Returns the failure's description, or an empty string if the schedule passes. */
  private static String findFailure(Method runSchedule, String kind, long seed) {
    try {
      runSchedule.invoke(null, kind, seed);
      return "";
    } catch (InvocationTargetException e) {
      return "seed=" + seed + " " + e.getCause();
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
