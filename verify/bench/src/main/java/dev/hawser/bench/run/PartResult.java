package dev.hawser.bench.run;

import dev.hawser.bench.measure.Figure;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.workload.Workload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** What one part has found, as its result file holds it. */
public record PartResult(Plan plan, int part, long seed, Measurements measurements) {
    /** In place of a part, marks all that the chair of a crowd could gather. */
    private static final int WHOLE = -1;

    static PartResult whole(Plan plan, long seed, Measurements measurements) {
        return new PartResult(plan, WHOLE, seed, measurements);
    }

    /** Takes the contents of a result file, compressed or not. */
    public static PartResult read(byte[] bytes) {
        InputStream file = new ByteArrayInputStream(bytes);
        try (InputStream json = bytes.length > 0 && bytes[0] == '{' ? file : new GZIPInputStream(file)) {
            return Json.read(new String(json.readAllBytes(), StandardCharsets.UTF_8), PartResult.class);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Writes a result file, which is compressed if its name ends in {@code .gz}, and returns its contents. */
    public byte[] save(Path file) {
        var bytes = new ByteArrayOutputStream();
        try {
            try (OutputStream out = file.toString().endsWith(".gz") ? new GZIPOutputStream(bytes) : bytes) {
                out.write(Json.write(this).getBytes(StandardCharsets.UTF_8));
            }
            Files.write(file, bytes.toByteArray());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return bytes.toByteArray();
    }

    /**
     * Puts all parts of a run together, and makes the checks that need them all. If the first is the whole of a crowd, the
     * others are parts that did not reach its chair in time.
     */
    public static PartResult merge(List<PartResult> results) {
        PartResult first = results.get(0);
        // The members of a crowd have the plan as it was before its chair ended the load.
        Plan common = first.plan.followedBy(0);
        if (results.stream().anyMatch(result -> !result.plan.followedBy(0).equals(common))) {
            throw new RunFailedException("These results are from different runs. Name the files of one.");
        }
        List<Integer> missing =
                new ArrayList<>(IntStream.range(0, first.plan.parts()).boxed().toList());
        var merged = new Measurements();
        for (PartResult result : results) {
            boolean overlaps = result.measurements.commitsByProcess.keySet().stream()
                    .anyMatch(merged.commitsByProcess::containsKey);
            if (overlaps || (result.part != WHOLE && !missing.remove((Integer) result.part))) {
                throw new RunFailedException("The result of part " + result.part + " is given twice.");
            }
            merged.add(result.measurements);
        }
        if (first.part == WHOLE) {
            noteLostProcesses(first.plan.workload(), merged);
        } else if (!missing.isEmpty()) {
            throw new RunFailedException("The results of parts " + missing + " are missing. Name every part's file.");
        }
        merged.evidence.judge(merged.violations);
        return new PartResult(first.plan, 0, first.seed, merged);
    }

    private static void noteLostProcesses(Workload workload, Measurements merged) {
        for (int process = 0; process < workload.processes(); process++) {
            if (!merged.commitsByProcess.containsKey(process)) {
                merged.note(Figure.PROCESSES_LOST, 1);
                merged.evidence.onWriterLost(workload.writableSharesOf(process));
            }
        }
    }
}
