package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the {@code lantern} command of this installation, and other programs. */
public final class Launcher {
  private static final String LAUNCHER_PROPERTY = "lantern.launcher";

  /** What a finished program returned. */
  public record Result(int exitCode, String output, String errorOutput) {
    /** Returns the standard output, or throws with the error output if the program failed. */
    public String requireSuccess() {
      if (exitCode != 0) {
        throw new OperationException(errorOutput.strip() + " (exit status " + exitCode + ")");
      }
      return output;
    }
  }

  private Launcher() {}

  /** Returns the command line that runs {@code lantern} with {@code arguments}. */
  public static List<String> createCommand(List<String> arguments) {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    if (launcher == null) {
      throw new OperationException(LAUNCHER_PROPERTY + " is not set: start through bin/lantern");
    }
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(arguments);
    return command;
  }

  /** Sends {@code signal}, such as {@code STOP}, to all of {@code pids} at once. */
  public static Result sendSignal(String signal, List<Long> pids, Duration timeout) {
    // The shell's kill is used because /bin/kill is not installed everywhere.
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    pids.forEach(pid -> command.add(pid.toString()));
    return runProgram(command, timeout);
  }

  /** Runs {@code command} to its end, or kills it after {@code timeout}. */
  public static Result runProgram(List<String> command, Duration timeout) {
    try {
      Path outputFile = Files.createTempFile("lantern-", ".out");
      try {
        Result result = runProgram(command, timeout, outputFile);
        return new Result(result.exitCode(), Files.readString(outputFile), result.errorOutput());
      } finally {
        Files.delete(outputFile);
      }
    } catch (IOException e) {
      throw new OperationException("Cannot run " + command, e);
    }
  }

  /** Like {@link #runProgram(List, Duration)}, with the standard output in {@code outputFile}. */
  private static Result runProgram(List<String> command, Duration timeout, Path outputFile)
      throws IOException {
    Path errorFile = Files.createTempFile("lantern-", ".err");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      if (!process.waitFor(timeout)) {
        throw new OperationException(
            "%s did not finish within %d s: %s"
                .formatted(
                    String.join(" ", command), timeout.toSeconds(), Files.readString(errorFile)));
      }
      return new Result(process.exitValue(), "", Files.readString(errorFile));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("Interrupted during " + command, e);
    } finally {
      process.destroyForcibly();
      Files.delete(errorFile);
    }
  }
}
