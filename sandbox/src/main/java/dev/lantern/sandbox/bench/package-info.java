/**
 * The benchmarks of {@code lantern bench}. {@link dev.lantern.sandbox.bench.BenchmarkRun} has the
 * steps that they share.
 */
package dev.lantern.sandbox.bench;
