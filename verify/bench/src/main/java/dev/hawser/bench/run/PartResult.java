package dev.hawser.bench.run;

import dev.hawser.bench.measure.Measurements;
import dev.hawser.bench.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What one part has found, as its result file holds it. */
public record PartResult(Plan plan, int part, long seed, Measurements measurements) {
    /** Puts all parts of a run together, and makes the checks that need them all. */
    public static PartResult merge(List<PartResult> results) {
        PartResult first = results.get(0);
        if (results.stream().anyMatch(result -> !result.plan.equals(first.plan))) {
            throw new RunFailedException("These results are from different runs. Name the files of one.");
        }
        List<Integer> missing =
                new ArrayList<>(IntStream.range(0, first.plan.parts()).boxed().toList());
        var merged = new Measurements();
        for (PartResult result : results) {
            if (!missing.remove((Integer) result.part)) {
                throw new RunFailedException("The result of part " + result.part + " is given twice.");
            }
            merged.add(result.measurements);
        }
        if (!missing.isEmpty()) {
            throw new RunFailedException("The results of parts " + missing + " are missing. Name every part's file.");
        }
        merged.evidence.judge(merged.violations);
        return new PartResult(first.plan, 0, first.seed, merged);
    }
}
