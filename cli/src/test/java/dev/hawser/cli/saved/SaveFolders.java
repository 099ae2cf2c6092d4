package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.cli.saved.Expected.Call;
import dev.hawser.cli.saved.Expected.Told;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Runs real servers, kills them under load, and saves their data folders with what must be found in them. */
final class SaveFolders {
    private static final int GROUPS = 3;
    private static final byte[] BALLAST = new byte[900_000];

    /** A share of this size is still on its way when the servers are killed. */
    private static final int MOVED_BALLASTS = 20;

    private final LocalCluster cluster;
    private final Clients clients;
    private final Map<String, Integer> groups = new TreeMap<>();
    private final List<String> deleted = new ArrayList<>();
    private final Map<Integer, Call> transfers = new ConcurrentSkipListMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final List<String> fenced = new ArrayList<>();
    private final List<String> unused = new ArrayList<>();
    private final List<String> inDoubt = new ArrayList<>();
    private int nextTransfer = 1;
    private int groupCount;

    private SaveFolders(LocalCluster cluster, int groupCount) {
        this.groupCount = groupCount;
        this.cluster = cluster;
        clients = new Clients(cluster);
    }

    /** Takes the folder to write to, and the names of the sets. */
    public static void main(String[] arguments) throws Exception {
        for (String set : List.of(arguments).subList(1, arguments.length)) {
            ClusterPlan plan = switch (set) {
                case "single", "long-merged" -> ClusterPlan.servers(1);
                case "secured" -> ClusterPlan.servers(3).gateways(1).secured();
                case "in-doubt" -> ClusterPlan.servers(5).gateways(1);
                case "moving", "merged" -> ClusterPlan.servers(3);
                default -> throw new IllegalArgumentException("There is no set called " + set);
            };
            int groupCount = set.equals("secured") ? 1 : GROUPS;
            try (var cluster = LocalCluster.start(plan.groups(groupCount).jvmOptions("-Xmx1g"))) {
                var saver = new SaveFolders(cluster, groupCount);
                saver.save(saver.live(set), Path.of(arguments[0], set + Expected.ARCHIVE));
            }
        }
    }

    /** Everything is done twice, so that it is found both in the checkpoints and in the logs after them. */
    private Expected live(String set) throws Exception {
        clients.awaitAllWell();
        work("early");
        boolean merged = set.endsWith("merged");
        if (merged) {
            merge();
        }
        // A unique index would keep its share's group from being merged.
        boolean hasRegistry = groupCount == 1;
        if (hasRegistry) {
            Registry.found(clients);
            try (Hawser planner = clients.planner()) {
                new Registry(planner.open(Registry.SHARE)).addBox(planner, "early");
            }
        }
        try (Hawser planner = clients.planner()) {
            // It is made this early so that the checkpoints hold it.
            planner.createFeed("billing", "yard/*");
        }
        if (!List.of("in-doubt", "moving", "merged").contains(set)) {
            checkpoint();
        }
        work("late");
        Map<String, Integer> shareIds = new TreeMap<>();
        Map<String, List<String>> contents;
        Billing billing;
        try (Hawser planner = clients.planner()) {
            billing = Billing.begin(planner);
            if (hasRegistry) {
                var registry = new Registry(planner.open(Registry.SHARE));
                registry.addBox(planner, "late");
                registry.takeLeases(planner);
            }
            if (set.equals("moving")) {
                for (int key = 0; key < MOVED_BALLASTS; key++) {
                    writeBallast(planner, planner.open(Transfer.YARDS.get(0)), key);
                }
            }
            planner.list("")
                    .forEach(name -> shareIds.put(name, planner.locate(name).id()));
            contents = Sample.contents(
                    planner,
                    shareIds.keySet().stream()
                            .filter(name -> !Transfer.YARDS.contains(name) && !name.equals(Registry.SHARE))
                            .toList());
            dieUnderLoad(set, planner);
        }
        int stores =
                (int) cluster.servers().stream().filter(ServerProcess::isStore).count();
        return new Expected(
                stores,
                cluster.servers().size() - stores,
                cluster.folder().security().isPresent(),
                merged,
                shareIds,
                groups,
                deleted,
                contents,
                transfers,
                calls,
                fenced,
                unused,
                inDoubt,
                billing);
    }

    private void work(String name) throws Exception {
        try (Hawser planner = clients.planner();
                Hawser other = clients.planner();
                Hawser operator = clients.operator()) {
            List<Share> yards = planner.create(Transfer.YARDS);
            var sample = new Sample(planner, name);
            for (Consumer<Transaction> write : sample.writes()) {
                // The ids are in turn the library's, the application's own, and those that another process has made.
                TransactionOptions options = calls.size() % 3 == 0
                        ? TransactionOptions.DEFAULT
                        : TransactionOptions.DEFAULT.withId(
                                (calls.size() % 3 == 1 ? planner : other).newTransactionId());
                Call call = call(planner, options, write);
                require(call.told() == Told.COMMITTED, "a write of the sample has failed");
                calls.add(call);
            }
            sample.doubtfulWrites().forEach(write -> calls.add(call(planner, TransactionOptions.DEFAULT, write)));
            TransactionId neverSent = other.newTransactionId();
            require(planner.resolve(neverSent) instanceof Resolution.NothingWritten, "an id was not fenced");
            fenced.add(neverSent.toString());
            unused.add(other.newTransactionId().toString());

            for (String doomed : List.of(name + "/deleted", name + "/reborn")) {
                var count = planner.create(doomed).counter("count");
                calls.add(call(planner, TransactionOptions.DEFAULT, tx -> count.add(tx, 7)));
                operator.delete(doomed, planner.locate(doomed).id());
            }
            deleted.add(name + "/deleted");
            var count = other.create(name + "/reborn").counter("count");
            other.run(tx -> count.add(tx, 1));

            List<CompletableFuture<?>> load = transfer(planner, yards, 150);
            move(name + "/ship", planner);
            move(Transfer.YARDS.get(nextTransfer % yards.size()), planner);
            load.addAll(transfer(planner, yards, 100));
            load.forEach(CompletableFuture::join);
            clients.awaitAllWell();
        }
    }

    /** Fills the logs under load, until every replica has written a checkpoint. The directory's comes once it holds back old segments. */
    private void checkpoint() throws Exception {
        try (Hawser planner = clients.planner();
                Hawser operator = clients.operator()) {
            List<Share> yards = planner.open(Transfer.YARDS);
            List<Share> ballasts = new ArrayList<>();
            for (int group = 1; group <= groupCount; group++) {
                String name = "ballast/" + group;
                ballasts.add(planner.create(name));
                if (planner.locate(name).group() != group) {
                    order("move", Map.of("share", name, "group", group));
                    clients.awaitAllWell();
                }
            }
            while (!IntStream.rangeClosed(0, groupCount).allMatch(this::haveCheckpoints)) {
                for (Share share : ballasts) {
                    CompletableFuture<?> transfer = transfer(planner, yards);
                    writeBallast(planner, share, 0);
                    transfer.join();
                }
            }
            for (Share share : ballasts) {
                operator.delete(share.name(), planner.locate(share.name()).id());
                deleted.add(share.name());
            }
        }
    }

    private boolean haveCheckpoints(int group) {
        return cluster.servers().stream()
                .filter(ServerProcess::isStore)
                .allMatch(server -> hasCheckpoint(server, group));
    }

    private static boolean hasCheckpoint(ServerProcess server, int group) {
        return Stream.of(Objects.requireNonNull(server.dataFolder().toFile().list()))
                .anyMatch(name -> name.matches("group-" + group + "-\\d+\\.checkpoint"));
    }

    private static void writeBallast(Hawser planner, Share share, int key) throws OutcomeUnknownException {
        planner.run(
                TransactionOptions.DEFAULT.untilDurable(),
                tx -> share.map("ballast", Integer.class, byte[].class).overwrite(tx, key, BALLAST));
    }

    private void merge() throws InterruptedException {
        clients.merge();
        clients.awaitAllWell();
        groupCount = 1;
        groups.replaceAll((share, group) -> 1);
    }

    private void dieUnderLoad(String set, Hawser planner) throws Exception {
        List<Share> yards = planner.open(Transfer.YARDS);
        List<CompletableFuture<?>> load = transfer(planner, yards, 300);
        if (set.equals("in-doubt")) {
            load.addAll(leaveInDoubt(planner, yards));
        } else if (set.equals("moving")) {
            move(Transfer.YARDS.get(0), planner);
            load.addAll(transfer(planner, yards, 60));
        }
        for (int i = 0; i < 60; i++) {
            load.add(transfer(planner, yards));
        }
        Thread.sleep(3);
        cluster.servers().stream()
                .map(server -> CompletableFuture.runAsync(server::kill, task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
        load.forEach(CompletableFuture::join);
        require(count(Told.UNKNOWN) > 0, "no commit was under way at the end. Try again");
    }

    /** Takes group 1's majority, and has a group that is left with parked attempts write them into a checkpoint. */
    private List<CompletableFuture<?>> leaveInDoubt(Hawser planner, List<Share> yards) throws Exception {
        Map<Integer, Share> yardByGroup = new TreeMap<>();
        yards.forEach(yard -> yardByGroup.put(planner.locate(yard.name()).group(), yard));
        List<Integer> victims =
                clients.awaitStatus(status -> true).groups().get(1).wanted().subList(0, 2);
        List<CompletableFuture<?>> load = transfer(planner, yards, 50);
        victims.forEach(victim -> cluster.server(victim).kill());
        load.addAll(transfer(planner, yards, 50));
        ClusterStatus status =
                clients.awaitStatus(each -> each.inDoubt().stream().anyMatch(ClusterStatus.CommitInDoubt::parked));
        status.inDoubt().forEach(attempt -> inDoubt.add(attempt.id()));
        int holder = status.inDoubt().get(0).heldBy();
        while (!hasCheckpoint(cluster.server(status.groups().get(holder).leader()), holder)) {
            writeBallast(planner, Objects.requireNonNull(yardByGroup.get(holder)), 0);
        }
        return load;
    }

    private List<CompletableFuture<?>> transfer(Hawser planner, List<Share> yards, int count)
            throws InterruptedException {
        List<CompletableFuture<?>> load = new ArrayList<>();
        while (load.size() < count) {
            load.add(transfer(planner, yards));
            Thread.sleep(2);
        }
        return load;
    }

    private CompletableFuture<?> transfer(Hawser planner, List<Share> yards) {
        Transfer transfer = Transfer.numbered(nextTransfer++);
        TransactionOptions options = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(8));
        return planner.runAsync(
                        transfer.number() % 5 == 0 ? options.withId(planner.newTransactionId()) : options,
                        tx -> transfer.run(tx, yards))
                .thenAccept(outcome -> transfers.put(transfer.number(), told(outcome)));
    }

    private void move(String share, Hawser planner) {
        if (groupCount == 1) {
            return;
        }
        int target = 1 + planner.locate(share).group() % groupCount;
        order("move", Map.of("share", share, "group", target));
        groups.put(share, target);
    }

    private void order(String command, Map<String, Object> arguments) {
        try (Hawser operator = clients.operator()) {
            operator.admin(command, Json.write(arguments));
        }
    }

    private static Call call(Hawser hawser, TransactionOptions options, Consumer<Transaction> body) {
        return told(hawser.runAsync(options, body).join());
    }

    private static Call told(Outcome<?> outcome) {
        String id = outcome.id().toString();
        return outcome instanceof Outcome.Committed<?> committed
                ? new Call(id, Told.COMMITTED, committed.time())
                : new Call(id, outcome instanceof Outcome.Unknown ? Told.UNKNOWN : Told.NOTHING_WRITTEN, 0);
    }

    private long count(Told told) {
        return transfers.values().stream().filter(call -> call.told() == told).count();
    }

    private void save(Expected expected, Path zip) throws IOException {
        Files.createDirectories(Objects.requireNonNull(zip.getParent()));
        // The logs are mostly ballast, and what one compression makes of that repeats itself enough for another.
        try (var out = new ZipOutputStream(new GZIPOutputStream(Files.newOutputStream(zip)))) {
            out.setLevel(Deflater.BEST_COMPRESSION);
            out.putNextEntry(new ZipEntry(Expected.FILE));
            out.write(Json.write(expected).getBytes(StandardCharsets.UTF_8));
            for (ServerProcess server : cluster.servers()) {
                try (Stream<Path> files = Files.list(server.dataFolder())) {
                    for (Path file : files.sorted().toList()) {
                        out.putNextEntry(new ZipEntry(
                                cluster.folder().path().relativize(file).toString()));
                        Files.copy(file, out);
                    }
                }
            }
        }
        System.out.printf(
                "%s: %,d bytes, %d transfers confirmed, %d unknown, %d attempts seen in doubt%n",
                zip, Files.size(zip), count(Told.COMMITTED), count(Told.UNKNOWN), inDoubt.size());
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalStateException("Nothing was saved, because " + otherwise);
        }
    }
}
