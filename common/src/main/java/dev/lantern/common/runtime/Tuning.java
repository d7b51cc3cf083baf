package dev.lantern.common.runtime;
import java.nio.file.*;
import java.util.*;
/** Experiment only. */
public final class Tuning {
  private static volatile Properties values = new Properties();
  static {
    Thread.ofPlatform().daemon().start(() -> { while (true) { try { Thread.sleep(500); Properties p = new Properties(); p.load(new java.io.StringReader(Files.readString(Path.of("/tmp/lantern-tuning")).replace(' ', '\n'))); values = p; } catch (Exception e) {} } });
  }
  public static double get(String name, double fallback) { String v = values.getProperty(name); return v == null ? fallback : Double.parseDouble(v); }
}
