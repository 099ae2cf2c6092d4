package dev.hawser.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Puts a report into words. The headline comes last, where a glance at the terminal finds it. */
public final class Summary {
    private static final Pattern KEY = Pattern.compile("\\{([\\w/]+)}");
    private static final String ROW = "%-11s%10s%10s%10s%10s%10s%10s%10s%10s%10s%12s%n";
    private static final List<String> COLUMNS = List.of(
            "perSecond",
            "attemptsPerCommit",
            "durableP50Ms",
            "confirmP50Ms",
            "confirmP99Ms",
            "confirmP999Ms",
            "visibleP50Ms",
            "visibleP99Ms",
            "visibleP999Ms",
            "unfinished");

    private static final String EVENT_ROW = "%7s %-32.32s%9s%10s%9s%10s%9s%10s%10s%10s%n";
    private static final List<String> EVENT_COLUMNS = List.of(
            "/second",
            "/event",
            "/viewsCurrentMs",
            "/traffic/ordinary/recoveryMs",
            "/traffic/ordinary/unfinished",
            "/traffic/ordinary/worstP99Ms",
            "/traffic/ordinary/leastCommits",
            "/traffic/hotEntry/recoveryMs",
            "/traffic/hotMove/recoveryMs",
            "/traffic/hotHeader/recoveryMs");
    private static final String STAGE_CELL = "%13s";

    /** The order in which stages are shown. One that is not listed comes first. */
    private static final List<String> STAGES = List.of(
            "generator",
            "queued",
            "running",
            "inLine",
            "awaitingTurn",
            "rerunning",
            "sentInVain",
            "sent",
            "awaitingView",
            "otherWait",
            "completion",
            "watcher",
            "gatewayTurn",
            "gatewayFrame",
            "gatewayHolder",
            "gatewayVotes",
            "leaderTurn",
            "leaderHolder",
            "leaderAdmission",
            "leaderBatch",
            "leaderLog");

    /** Each line is left out of a report that lacks one of its keys. */
    private static final List<String> DETAILS = List.of(
            "Load       {processes} processes in {driverJvms} JVMs, at most {processesPerJvm} to one, on {driverCores} cores",
            "Machines   {crowd/seated} of {crowd/expected} came, and {crowd/finished} finished; {crowd/stoppedEarly} stopped early;"
                    + " {crowd/processesNotStarted} processes missed the start",
            "           busy {crowd/medianBusy} at the median and {crowd/mostBusy} at most; started within {crowd/startSpreadMs} ms",
            "INCOMPLETE {crowd/processesLost} processes left no record, so the tallies of {crowd/uncheckedShares} shares are not checked",
            "Generator  late by {generatorLateP99Ms} ms at p99, {generatorLateMaxMs} ms at most",
            "Servers    {serverCores} cores; live memory from {serverMemoryStartMib} to {serverMemoryEndMib} MiB",
            "Opening    a process's shares at the start: p50 {openP50Ms} ms, p99 {openP99Ms} ms",
            "           one more share under load: p50 {shiftP50Ms} ms, p99 {shiftP99Ms} ms",
            "Waits      longest {maxWaitMs} ms; longest stall {longestStallMs} ms",
            "Handoff    {handoffMs} ms on average while somebody waits: p50 {handoffP50Ms} ms, p99 {handoffP99Ms} ms",
            "Floor      four hops {floor/fourHopMeanMs} ms on average; queued at 100 a second, p99 {floor/queuedP99Ms} ms",
            "           idle: {floor/idle/fourHopMeanMs} ms and {floor/idle/queuedP99Ms} ms",
            "Copies     at most {maxBehindMs} ms behind a confirmed commit",
            "Fairness   Jain's index {jain}",
            "Fault      {fault} from {faultStartSecond} s to {faultEndSecond} s; normal {recoveryMs} ms after {recoveryFromSecond} s",
            "           ordinary calls {traffic/ordinary/recoveryMs} ms, hotEntry {traffic/hotEntry/recoveryMs}, hotMove"
                    + " {traffic/hotMove/recoveryMs}, hotHeader {traffic/hotHeader/recoveryMs}",
            "           views current again after {currentAgainMs} ms",
            "           carried {capacityPerSecond}/s; offered {offeredPerSecond}/s, confirmed {goodputPerSecond}/s",
            "Growth     stores added at {faultStartSecond} s; all within 25% of their mean {storesEvenAfterSeconds} s later",
            "Checked    {sampledViews} sampled views",
            "           {resolvedUnknowns} unknown outcomes, all resolved",
            "           {comparedCopies} final copies of shares");

    /** The first that the report has all keys for is printed. */
    private static final List<String> HEADLINES = List.of(
            "{workload}: {commitsPerSecond} commits/s, handoff {handoffMs} ms, Jain {jain}, {attemptsPerCommit} attempts per"
                    + " commit, longest wait {maxWaitMs} ms, {unfinished} unfinished, {violations} violations",
            "{workload}: {commitsPerSecond} commits/s, {unfinished} unfinished, {violations} violations; worst class"
                    + " {worstClass} confirmed and visible at p99 {worstVisibleP99Ms} ms",
            "{workload}: {commitsPerSecond} commits/s, p50 {durableP50Ms} ms to durable and {confirmP50Ms} ms to confirmed,"
                    + " p99 {confirmP99Ms} ms, {unfinished} unfinished, {violations} violations",
            "{workload}: nothing was measured, {violations} violations");

    private final JsonNode json;

    public Summary(Report report) {
        this.json = report.json();
    }

    public void print(PrintWriter out) {
        out.println();
        printClasses(out);
        if (json.has("duringFault")) {
            out.printf("%nWhile the fault lasted, the calls that it should not harm:%n");
            printRows(out, json.path("duringFault"));
        }
        printStages(out);
        printStores(out);
        printEvents(out);
        out.println();
        DETAILS.forEach(template -> fill(template).ifPresent(out::println));
        json.path("unfinishedByReason")
                .properties()
                .forEach(reason -> out.println("Unfinished " + text(reason.getValue()) + " " + reason.getKey()));
        json.at("/after/unfinishedByReason")
                .properties()
                .forEach(reason -> out.println("Afterwards " + text(reason.getValue()) + " " + reason.getKey()));
        json.at("/crowd/mishaps").forEach(mishap -> out.println("Missing    " + mishap.asText()));
        printViolations(out);
        out.println();
        out.println(HEADLINES.stream()
                .flatMap(template -> fill(template).stream())
                .findFirst()
                .orElseThrow());
        out.flush();
    }

    public void printClasses(PrintWriter out) {
        out.printf(ROW, "", "", "attempts", "durable", "confirmed", "", "", "visible", "", "", "");
        out.printf(
                ROW,
                "class",
                "a second",
                "a commit",
                "p50 ms",
                "p50 ms",
                "p99",
                "p99.9",
                "p50 ms",
                "p99",
                "p99.9",
                "unfinished");
        printRows(out, json.path("classes"));
    }

    private static void printRows(PrintWriter out, JsonNode classes) {
        classes.properties().forEach(one -> {
            Stream<String> cells =
                    COLUMNS.stream().map(key -> text(one.getValue().path(key)));
            out.printf(ROW, Stream.concat(Stream.of(one.getKey()), cells).toArray());
        });
    }

    private void printStages(PrintWriter out) {
        JsonNode classes = json.path("stages");
        if (classes.isEmpty()) {
            return;
        }
        out.printf("%n%-16s", "mean/p99 ms");
        classes.properties().forEach(one -> out.printf(STAGE_CELL, one.getKey()));
        out.println();
        classes.valueStream()
                .flatMap(stages -> stages.propertyStream().map(Map.Entry::getKey))
                .distinct()
                .sorted(Comparator.comparingInt(STAGES::indexOf))
                .forEach(stage -> {
                    out.printf("%-16s", stage);
                    for (JsonNode stages : classes) {
                        JsonNode times = stages.path(stage);
                        out.printf(
                                STAGE_CELL,
                                times.isMissingNode()
                                        ? ""
                                        : brief(times.path("meanMs")) + "/" + brief(times.path("p99Ms")));
                    }
                    out.println();
                });
    }

    private void printStores(PrintWriter out) {
        if (json.has("stores")) {
            out.printf("%n%11s%12s  cores of each store (* leads the hot share)%n", "from second", "furthest");
        }
        for (JsonNode span : json.path("stores")) {
            out.printf(
                    Locale.ROOT,
                    "%11.0f%11.0f%%",
                    span.path("fromSecond").asDouble(),
                    100 * span.path("unevenness").asDouble());
            span.path("cores")
                    .properties()
                    .forEach(store -> out.printf(
                            Locale.ROOT,
                            "%6.2f%s",
                            store.getValue().asDouble(),
                            store.getKey().equals(span.path("hotLeader").asText()) ? "*" : " "));
            out.println();
        }
    }

    private void printEvents(PrintWriter out) {
        JsonNode events = json.at("/after/events");
        if (!events.isEmpty()) {
            out.printf("%nAfter the measured time, in ms from each event. 'inf' means not before the next one.%n");
            out.printf(
                    EVENT_ROW, "", "", "views", "ordinary", "", "worst", "fewest", "hotEntry", "hotMove", "hotHeader");
            out.printf(
                    EVENT_ROW,
                    "second",
                    "event",
                    "current",
                    "normal",
                    "failed",
                    "p99",
                    "a second",
                    "normal",
                    "normal",
                    "normal");
        }
        events.forEach(event -> out.printf(
                EVENT_ROW,
                EVENT_COLUMNS.stream().map(key -> text(event.at(key))).toArray()));
    }

    private static String brief(JsonNode millis) {
        return millis.asDouble() < 1 ? String.format(Locale.ROOT, "%.2f", millis.asDouble()) : text(millis);
    }

    public void printViolations(PrintWriter out) {
        json.path("violationExamples").forEach(example -> out.println("VIOLATION  " + example.asText()));
    }

    /** Replaces each {@code {key}} with its figure, and gives nothing if one is missing. */
    public Optional<String> fill(String template) {
        boolean complete = KEY.matcher(template)
                .results()
                .allMatch(key -> !json.at("/" + key.group(1)).isMissingNode());
        return complete
                ? Optional.of(KEY.matcher(template)
                        .replaceAll(key -> Matcher.quoteReplacement(text(json.at("/" + key.group(1))))))
                : Optional.empty();
    }

    private static String text(JsonNode figure) {
        if (!figure.isNumber()) {
            return figure.isMissingNode() ? "-" : figure.asText();
        }
        double value = figure.asDouble();
        if (Double.isInfinite(value)) {
            return "inf";
        }
        int decimals = value >= 100 || value == Math.rint(value) ? 0 : value >= 10 ? 1 : value >= 1 ? 2 : 3;
        return String.format(Locale.ROOT, "%,." + decimals + "f", value);
    }
}
