package dev.hawser.cli.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.AccessDeniedException;
import dev.hawser.Hawser;
import dev.hawser.NoSuchShareException;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.cli.saved.Billing.Bill;
import dev.hawser.cli.saved.Billing.Stock;
import dev.hawser.cli.saved.Expected.Call;
import dev.hawser.cli.saved.Expected.Told;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Holds a cluster to what was saved with its folders, and to what has been committed since. */
final class SavedDataCheck {
    private static final int FIRST_NEW_TRANSFER = 1_000_000;

    /** All that must be in the yards, by number. */
    private final Map<Integer, Call> transfers = new TreeMap<>();

    private final Map<String, Resolution> answered = new HashMap<>();
    private int nextTransfer = FIRST_NEW_TRANSFER;
    private boolean isMerged;

    SavedDataCheck(Expected expected) {
        transfers.putAll(expected.transfers());
    }

    void expectOneGroup() {
        isMerged = true;
    }

    void findEverything(Clients clients, Expected expected) throws InterruptedException {
        clients.awaitAllWell();
        if (expected.merged()) {
            assertThat(clients.awaitStatus(status -> true).groups()).hasSize(2);
        }
        try (Hawser planner = clients.planner();
                Hawser operator = clients.operator()) {
            Map<String, Integer> shareIds = new TreeMap<>();
            planner.list("")
                    .forEach(name -> shareIds.put(name, planner.locate(name).id()));
            assertThat(shareIds).isEqualTo(expected.shareIds());
            expected.groups()
                    .forEach((name, group) ->
                            assertThat(planner.locate(name).group()).as(name).isEqualTo(isMerged ? 1 : group));
            expected.deleted()
                    .forEach(name ->
                            assertThatThrownBy(() -> planner.open(name)).isInstanceOf(NoSuchShareException.class));
            assertThat(Sample.contents(planner, expected.contents().keySet())).isEqualTo(expected.contents());
            assertThat(new Sample(planner, "early").boxInTheSlot(planner.snapshot()))
                    .isEqualTo(Sample.box("a"));

            // The yards are read first, so the answers must agree with what a client may have seen already.
            List<Transfer.Yard> yards = Transfer.found(planner);
            resolve(planner, operator, expected.calls());
            resolve(
                    planner,
                    operator,
                    expected.fenced().stream()
                            .map(id -> new Call(id, Told.NOTHING_WRITTEN, 0))
                            .toList());
            resolve(planner, operator, List.copyOf(transfers.values()));
            assertThat(yards)
                    .isEqualTo(Transfer.expectedAfter(
                            committed().stream().map(Transfer::numbered).toList()));
        }
        if (expected.shareIds().containsKey(Registry.SHARE)) {
            findRegistry(clients, expected);
        }
        if (expected.secured()) {
            try (Hawser stranger = clients.as("stranger", "write:*").connect()) {
                assertThatThrownBy(() -> stranger.resolve(
                                TransactionId.parse(expected.unused().get(0))))
                        .isInstanceOf(AccessDeniedException.class);
            }
        }
    }

    private static void findRegistry(Clients clients, Expected expected) {
        try (Hawser planner = clients.planner()) {
            var registry = new Registry(planner.open(Registry.SHARE));
            for (String name : List.of("early", "late")) {
                var box = new Registry.Box(name, 3);
                assertThat(planner.find(Registry.INDEX.name(), name))
                        .map(match -> match.value(Registry.Box.class))
                        .containsExactly(box);
                assertThat(planner.runAsync(tx -> registry.boxes.put(tx, "twin", box))
                                .join())
                        .isInstanceOfSatisfying(
                                Outcome.Aborted.class,
                                aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.DUPLICATE));
            }
            assertThat(planner.runAsync(tx -> {
                                if (registry.controllers.containsKey(tx, "brief")) {
                                    tx.awaitChange();
                                }
                            })
                            .join())
                    .isInstanceOf(Outcome.Committed.class);
            assertThat(registry.controllers.keys(planner.snapshot())).containsExactly("lasting");
        }
        if (expected.secured()) {
            assertThatThrownBy(
                            () -> clients.as(Registry.REVOKED_SUBJECT, "read:*").connect())
                    .hasMessageContaining("revoked");
        }
    }

    private List<Integer> committed() {
        return transfers.entrySet().stream()
                .filter(each -> answered.get(each.getValue().id()) instanceof Resolution.Committed)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The consumer must get each committed transfer that it has not acknowledged, once, whole and in a serial order. */
    void findHistory(Clients clients, Expected expected) {
        Billing billing = expected.billing();
        if (billing == null) {
            return;
        }
        List<Bill> bills;
        try (Hawser planner = clients.planner()) {
            bills = billing.resume(planner);
        }
        assertThat(bills).startsWith(billing.read().toArray(Bill[]::new));
        assertThat(bills).map(Bill::number).containsExactlyInAnyOrderElementsOf(committed());
        assertThat(bills).map(Bill::position).isSorted();
        Map<String, Long> stocks = new HashMap<>();
        for (Bill bill : bills) {
            assertThat(answered.get(bill.id())).as(bill.toString()).isEqualTo(new Resolution.Committed(bill.time()));
            Transfer transfer = Transfer.numbered(bill.number());
            assertThat(bill.stocks())
                    .map(stock -> Map.entry(stock.yard(), stock.after() - stock.before()))
                    .containsExactlyInAnyOrder(
                            Map.entry(Transfer.YARDS.get(transfer.from()), (long) -bill.number()),
                            Map.entry(Transfer.YARDS.get(transfer.to()), (long) bill.number()));
            for (Stock stock : bill.stocks()) {
                String name = stock.yard() + "/" + stock.key();
                assertThat(stock.before()).as(bill.toString()).isEqualTo(stocks.getOrDefault(name, 0L));
                stocks.put(name, stock.after());
            }
        }
    }

    private void resolve(Hawser planner, Hawser operator, List<Call> calls) {
        List<CompletableFuture<Resolution>> answers = calls.stream()
                .map(call ->
                        (hasShortOwner(call.id()) ? operator : planner).resolveAsync(TransactionId.parse(call.id())))
                .toList();
        for (int i = 0; i < calls.size(); i++) {
            Call call = calls.get(i);
            Resolution answer = unlessForgotten(call, answers.get(i).join());
            var found = assertThat(answer).as(call.toString());
            switch (call.told()) {
                case COMMITTED -> found.isEqualTo(new Resolution.Committed(call.time()));
                case NOTHING_WRITTEN -> found.isInstanceOf(Resolution.NothingWritten.class);
                case UNKNOWN -> found.isInstanceOfAny(Resolution.Committed.class, Resolution.NothingWritten.class);
            }
            found.isEqualTo(answered.computeIfAbsent(call.id(), id -> answer));
        }
    }

    /** The library's own ids have even origins, which no id of format 5 has. Only those may expire, and only once they have been delivered. */
    private static Resolution unlessForgotten(Call call, Resolution answer) {
        boolean isLibrarys = TransactionId.parse(call.id()).origin() % 2 == 0;
        if (!(answer instanceof Resolution.Expired) || !isLibrarys || call.told() == Told.UNKNOWN) {
            return answer;
        }
        return call.told() == Told.COMMITTED ? new Resolution.Committed(call.time()) : new Resolution.NothingWritten();
    }

    void commitMore(Clients clients, Expected expected) {
        try (Hawser planner = clients.planner()) {
            List<Share> yards = planner.open(Transfer.YARDS);
            long lastTime = expected.transfers().values().stream()
                    .mapToLong(Call::time)
                    .max()
                    .orElseThrow();
            List<TransactionOptions> usable = new ArrayList<>();
            for (String id : expected.unused()) {
                if (hasShortOwner(id)) {
                    Transfer transfer = Transfer.numbered(nextTransfer++);
                    assertThat(planner.runAsync(withId(id), tx -> transfer.run(tx, yards))
                                    .join())
                            .isInstanceOf(Outcome.Refused.class);
                } else {
                    usable.add(withId(id));
                }
            }
            while (usable.size() < 60) {
                usable.add(TransactionOptions.DEFAULT);
            }
            for (TransactionOptions options : usable) {
                Transfer transfer = Transfer.numbered(nextTransfer++);
                assertThat(planner.runAsync(options, tx -> transfer.run(tx, yards))
                                .join())
                        .isInstanceOfSatisfying(Outcome.Committed.class, committed -> {
                            assertThat(committed.time()).isGreaterThan(lastTime);
                            transfers.put(
                                    transfer.number(),
                                    new Call(committed.id().toString(), Told.COMMITTED, committed.time()));
                        });
            }
            // These ids are spent, so the yards must show nothing of what is sent under them.
            List<String> spent = new ArrayList<>(expected.fenced());
            expected.calls().forEach(call -> spent.add(call.id()));
            for (String id : spent) {
                Transfer transfer = Transfer.numbered(nextTransfer++);
                assertThat(planner.runAsync(withId(id), tx -> transfer.run(tx, yards))
                                .join())
                        .isNotInstanceOf(Outcome.Unknown.class);
            }
            int lastShare =
                    expected.shareIds().values().stream().max(Integer::compare).orElseThrow();
            planner.create("new");
            int id = planner.locate("new").id();
            assertThat(id).isGreaterThan(lastShare);
            try (Hawser operator = clients.operator()) {
                assertThat(operator.delete("new", id)).isTrue();
            }
        }
    }

    /** Such ids are from a secured cluster of release 0.3.0. They belong to nobody, and only an operator resolves them. */
    private static boolean hasShortOwner(String id) {
        long owner = TransactionId.parse(id).owner();
        return owner != 0 && owner <= Integer.MAX_VALUE;
    }

    private static TransactionOptions withId(String id) {
        return TransactionOptions.DEFAULT.withId(TransactionId.parse(id));
    }
}
