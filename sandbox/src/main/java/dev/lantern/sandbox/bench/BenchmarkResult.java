package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.verify.VerificationReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The outcome of a benchmark. Its figures count only if all reports are free of errors.
 *
 * @param figures by name, in print order
 */
public record BenchmarkResult(
    Map<String, Object> figures,
    List<LoadReport> loads,
    Optional<VerificationReport> verification) {}
