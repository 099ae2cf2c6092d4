package dev.hawser.audit;

import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.fault.Layout;
import dev.hawser.audit.fault.ServerFaults;
import dev.hawser.audit.judge.Judge;
import dev.hawser.audit.judge.Verdict;
import dev.hawser.audit.record.Recorder;
import dev.hawser.launch.DurationConverter;
import dev.hawser.launch.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code hawser audit}. It exits with 1 if a promise was broken, and then keeps the record. */
@Command(
        name = "audit",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Checks each documented promise against what clients saw during faults. Independent of torture.")
@SuppressWarnings("NullAway.Init")
public final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--duration",
            converter = DurationConverter.class,
            defaultValue = "3m",
            description = "How long faults go on, as in 90s or 5m.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--patience",
            converter = DurationConverter.class,
            defaultValue = "2m",
            description = "How long the cluster may take to recover.")
    private Duration patience = Duration.ZERO;

    @Option(names = "--seed", description = "Chooses the faults and the work.")
    private long seed = 1;

    @Option(names = "--clients", description = "Client processes.")
    private int clients = 4;

    @Option(
            names = "--storm",
            description = "Connections that write one object for 20 s at the end. An overload follows.")
    private int stormWriters;

    // Off by default, as it needs Linux and spare cores. Without it, an audit takes no shortcut at all
    // (journal/decisions/verify/audit.md); how many more bugs it finds was not measured. Turn it on after a change to
    // turns or shortcuts, and for a release.
    @Option(
            names = "--rush",
            description = "Keeps one object hot and many commits in flight throughout, and lets clients take shortcuts."
                    + " A local cluster then needs Linux.")
    private boolean rush;

    // Off by default, as it needs a local cluster. It checks the promises while shares move; how many more bugs it
    // finds was not measured. Turn it on after a change to moving, and for a release
    // (journal/runs/0.3.0/checking-the-promises.md).
    @Option(names = "--moves", description = "Keeps moving the local cluster's shares between groups.")
    private boolean moves;

    // Off by default, as it needs a local cluster and time for the restores. It checks that each backup is of one
    // moment; how many more bugs it finds was not measured. Turn it on after a change to backups, and for a release
    // (journal/runs/0.3.0/checking-the-promises.md).
    @Option(
            names = "--backups",
            description = "Keeps backing the local cluster up, and restores each backup afterwards.")
    private boolean backups;

    @Option(
            names = "--typescript",
            paramLabel = "FOLDER",
            description =
                    "Runs every second client in Node, with the built library in this folder, such as client/typescript.")
    private @Nullable Path typeScript;

    @Option(names = "--replicas", description = "Replicas of each group of the local cluster: 3 or 5.")
    private int replicas = 3;

    @Option(names = "--servers", description = "Its servers, if more than the replicas.")
    private int servers = 3;

    @Option(
            names = "--groups",
            description =
                    "Its groups at the start, over which six shares are dealt. Without it: 1 for an even seed without --moves, and else 5.")
    private @Nullable Integer groups;

    @Option(
            names = "--zones",
            description =
                    "Deals its servers evenly to 3 or more zones. Kills, freezes and cuts then take a whole zone.")
    private int zones;

    // Off by default, as it needs a local cluster and more processor time (journal/runs/0.2.0/cost-of-tls.md). It
    // checks rights and quotas too; how many more bugs it finds was not measured. Turn it on after a change to
    // security, and for a release.
    @Option(
            names = "--secure",
            description = "Gives the local cluster TLS and tokens, and tries the rights and quotas.")
    private boolean secure;

    @Option(names = "--faults", split = ",", description = "The faults of the local cluster.")
    private List<ServerFaults.Kind> faults = new ArrayList<>(List.of(ServerFaults.Kind.values()));

    @Option(
            names = "--connect",
            description = "Audits this cluster instead, and leaves its faults to you. Makes shares under audit/.")
    private @Nullable String addresses;

    @Option(names = "--trust", description = "With --connect: use TLS, and trust this PEM file.")
    private @Nullable Path trust;

    @Option(names = "--token-file", description = "With --connect: a token that has the right admin:audit/*.")
    private @Nullable Path tokenFile;

    @Option(names = "--keep", description = "A new folder in which to keep the record and the logs.")
    private @Nullable Path keep;

    @Option(names = "--judge", description = "Only judges the record in this folder.")
    private @Nullable Path recorded;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        Path folder = recorded != null ? recorded : record(out);
        Verdict verdict = Judge.judge(Recorder.readAll(folder));
        out.println(verdict);
        if (!verdict.broken().isEmpty()) {
            out.println("BROKEN: " + verdict.broken() + ". The record is in " + folder + ".");
        } else if (recorded == null && keep == null) {
            Folders.delete(folder);
        }
        out.flush();
        return verdict.broken().isEmpty() ? 0 : 1;
    }

    private Path record(PrintWriter out) throws IOException {
        if (replicas != 3 && replicas != 5) {
            throw new IllegalArgumentException("--replicas must be 3 or 5.");
        }
        int groupCount = groups != null ? groups : seed % 2 == 0 && !moves ? 1 : 5;
        Layout layout = new Layout(Math.max(servers, replicas), replicas, groupCount, zones, secure);
        if (zones != 0 && (zones < 3 || layout.servers() % zones != 0)) {
            throw new IllegalArgumentException("--zones must be at least 3, and divide the number of servers.");
        }
        if (keep != null && Files.exists(keep)) {
            throw new IllegalArgumentException(keep + " exists. Name a new folder.");
        }
        // In a rush, clients would find their own way to a new server, which no cut could close.
        boolean replacesServer = !rush;
        var settings = new Audit.Settings(
                seed,
                duration,
                clients,
                faults,
                replacesServer,
                rush,
                moves,
                backups,
                typeScript,
                stormWriters,
                patience);
        Path folder = keep == null ? Folders.createTemporary() : Files.createDirectories(keep.toAbsolutePath());
        out.println("Recording in " + folder);
        try (Recorder recorder = new Recorder(folder, "master")) {
            Audit audit = new Audit(settings, folder, recorder, out);
            if (addresses == null) {
                audit.runLocally(layout);
            } else {
                String prefix = "audit/" + UUID.randomUUID() + "/";
                audit.runAgainst(new Endpoint(addresses, prefix, trust, tokenFile));
            }
        }
        return folder;
    }
}
