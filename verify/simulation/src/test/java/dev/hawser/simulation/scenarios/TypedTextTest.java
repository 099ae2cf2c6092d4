package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Expression;
import dev.hawser.Outcome;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Direction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Overlapping writes of one entry from one connection end as the last, and a burst of them is not slowed to one for each round trip. */
class TypedTextTest {
    record Note(String text, long edits) {}

    enum Way {
        PUT,
        SET,
        SET_AND_ADD,
        READ_AND_PUT;

        void write(Transaction tx, SharedMap<String, Note> notes, String text) {
            switch (this) {
                case PUT -> notes.put(tx, "a", new Note(text, 0));
                case SET -> notes.update(tx, "a", Update.set("text", text));
                case SET_AND_ADD ->
                    notes.update(tx, "a", Update.set("text", text).andAdd("edits", 1));
                case READ_AND_PUT ->
                    notes.put(tx, "a", new Note(text, Objects.requireNonNull(notes.get(tx, "a")).edits + 1));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PUT, true", "SET, true", "SET_AND_ADD, true", "READ_AND_PUT, true",
        "PUT, false", "SET, false", "SET_AND_ADD, false", "READ_AND_PUT, false"
    })
    void textThatIsTypedThroughAFailoverEndsWithItsLastLetter(Way way, boolean isOpen) {
        for (int seed = 1; seed <= 10; seed++) {
            // In the later seeds each commit spans two groups, and either may lose its leader.
            boolean spans = seed > 6;
            String failing = seed > 8 ? "share1" : "share0";
            var story = new Scenario(Shape.plain(3, 3, spans ? 2 : 1), seed);
            SimulatedClient office = withNote(story);
            SimulatedClient page = !isOpen
                    ? story.connect("share1")
                    : spans ? story.connect("share0", "share1") : story.connect("share0");
            SharedMap<String, Note> notes =
                    (isOpen ? page.share("share0") : story.await(page.findRemote("share0"))).map("notes", Note.class);
            List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
            for (int letters = 1; letters <= 20; letters++) {
                if (letters == 10 && seed % 2 == 0) {
                    story.leaderOf(failing).kill();
                } else if (letters == 10) {
                    story.leaderOf(failing).process().pause(Micros.ofSeconds(3));
                }
                String text = "x".repeat(letters);
                calls.add(page.hawser().runAsync(tx -> {
                    way.write(tx, notes, text);
                    if (spans) {
                        page.share("share1").counter("letters").add(tx, 1);
                    }
                }));
                story.passMillis(10L * seed);
            }

            assertThat(calls).allMatch(call -> story.await(call) instanceof Outcome.Committed);
            assertThat(textIn(story, office)).as("seed %d", seed).hasSize(20);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "SET", "SET_AND_ADD"})
    void threeThousandWritesOfOneEntryOnAFarLinkCommitWithinTwoSeconds(Way way) {
        var story = new Scenario(3, 3, 1);
        SimulatedClient page = withNote(story);
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(25));
        story.passMillis(2_000);
        SharedMap<String, Note> notes = page.share("share0").map("notes", Note.class);

        var calls = IntStream.rangeClosed(1, 3_000)
                .mapToObj(number -> page.hawser().runAsync(tx -> way.write(tx, notes, "" + number)))
                .toList();
        story.passMillis(2_000);

        assertThat(calls.stream()
                        .filter(call -> call.getNow(null) instanceof Outcome.Committed)
                        .count())
                .isEqualTo(3_000);
        assertThat(textIn(story, page)).isEqualTo("3000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"insert", "move", "raise", "clamp"})
    void aBacklogOfWritesThatCommuteGoesTogether(String kind) {
        assertBacklogCommitsSoon(kind);
    }

    @Test
    void soDoesOneOfMovesAfterOneAnchor() {
        assertBacklogCommitsSoon("gather");
    }

    @ParameterizedTest
    @ValueSource(strings = {"prepend", "guard", "bound"})
    void andOneOfInsertsAtOneAnchorOrOfWritesWithConditions(String kind) {
        assertBacklogCommitsSoon(kind);
    }

    // journal/bugs/typing-into-a-list-is-refused-on-a-slow-link.md
    @ParameterizedTest
    @ValueSource(strings = {"type", "shift"})
    void andOneInWhichOnlyNeighboursWriteTheSame(String kind) {
        assertBacklogCommitsSoon(kind);
    }

    // journal/bugs/a-few-failed-guards-get-a-backlog-refused.md
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aFewFailedGuardsCostABacklogOnlyARoundTripEach(int seed) {
        assertSoundCallsCommitSoonAmong(4 * seed, seed);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-few-failed-guards-get-a-backlog-refused.md",
            withExceptions = AssertionError.class)
    void andManyCostItNoMoreThanAFew() {
        assertSoundCallsCommitSoonAmong(100, 1);
    }

    private static void assertSoundCallsCommitSoonAmong(int failingGuards, int seed) {
        var story = new Scenario(Shape.plain(3, 3, 1), seed);
        SimulatedClient page = withNote(story);
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(25));
        story.passMillis(2_000);
        SharedMap<String, Note> notes = page.share("share0").map("notes", Note.class);
        var failing = new Random(seed)
                .ints(0, 299)
                .distinct()
                .limit(failingGuards)
                .boxed()
                .toList();

        var calls = IntStream.range(0, 300)
                .mapToObj(number -> page.hawser()
                        .runAsync(tx -> notes.update(
                                tx,
                                "a",
                                Update.set("text", "" + number).onlyIf("edits", failing.contains(number) ? 1L : 0L))))
                .toList();
        story.passMillis(2_000);

        for (int number = 0; number < calls.size(); number++) {
            assertThat(calls.get(number).getNow(null))
                    .as("call %d", number)
                    .isInstanceOf(failing.contains(number) ? Outcome.Aborted.class : Outcome.Committed.class);
        }
        assertThat(textIn(story, page)).isEqualTo("299");
    }

    @Test
    @ExpectedToFail("journal/bugs/a-backlog-of-list-inserts-or-moves-is-refused.md")
    void andOneOfPutsAndUpdatesInTurn() {
        assertBacklogCommitsSoon("alternate");
    }

    private static void assertBacklogCommitsSoon(String kind) {
        var story = new Scenario(3, 3, 1);
        SimulatedClient page = withNote(story);
        SharedMap<String, Note> notes = page.share("share0").map("notes", Note.class);
        SharedList<String> jobs = page.share("share0").list("jobs", String.class);
        story.await(page.hawser()
                .runAsync(tx -> IntStream.range(0, 600).forEach(job -> jobs.append(tx, "" + job, ""))));
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(25));
        story.passMillis(2_000);
        Expression edits = Expression.field("edits");

        var calls = IntStream.range(0, 300)
                .mapToObj(number -> page.hawser().runAsync(tx -> {
                    switch (kind) {
                        case "insert" -> jobs.insertAfter(tx, "" + number, "new" + number, "");
                        case "move" -> jobs.moveBefore(tx, "" + (300 + number), "" + number);
                        case "gather" -> jobs.moveAfter(tx, "" + number, "599");
                        case "prepend" -> jobs.insertAfter(tx, "599", "new" + number, "");
                        case "type" ->
                            jobs.insertAfter(tx, number == 0 ? "599" : "new" + (number - 1), "new" + number, "");
                        case "shift" -> {
                            notes.put(tx, "" + number, new Note("left", 0));
                            notes.put(tx, "" + (number + 1), new Note("here", 0));
                        }
                        case "guard" ->
                            notes.update(
                                    tx, "a", Update.set("edits", number + 1L).onlyIf("edits", (long) number));
                        case "bound" -> {
                            Way.PUT.write(tx, notes, "" + number);
                            page.share("share0").counter("open").bounded(0, 1).add(tx, number % 2 == 0 ? 1 : -1);
                        }
                        case "alternate" -> (number % 2 == 0 ? Way.PUT : Way.SET).write(tx, notes, "" + number);
                        case "raise" -> notes.update(tx, "a", Update.set("edits", edits.max(number)));
                        default ->
                            notes.update(
                                    tx, "a", Update.set("edits", edits.plus(1).min(100)));
                    }
                }))
                .toList();
        story.passMillis(2_000);

        assertThat(calls).allMatch(call -> call.getNow(null) instanceof Outcome.Committed);
    }

    @Test
    void keystrokesThatReadAnEntryWhichNobodyWritesKeepUpWithATypist() {
        var story = new Scenario(3, 3, 1);
        SimulatedClient page = withNote(story);
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(150));
        story.passMillis(2_000);
        SharedMap<String, Note> notes = page.share("share0").map("notes", Note.class);

        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
        for (int letters = 1; letters <= 120; letters++) {
            String text = "x".repeat(letters);
            calls.add(page.hawser().runAsync(tx -> {
                var unused = notes.get(tx, "editor");
                Way.SET.write(tx, notes, text);
            }));
            story.passMillis(125);
        }

        assertThat(calls).allMatch(call -> story.await(call) instanceof Outcome.Committed);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/an-unknown-call-blocks-its-entry-while-another-group-is-lost.md",
            withExceptions = AssertionError.class)
    void anUnknownCallDoesNotBlockItsEntryWhileAnotherGroupIsLost() throws Exception {
        var story = new Scenario(1, 3, 3);
        String lost = story.shares.get(1);
        SimulatedClient page = withNote(story);
        SharedMap<String, Note> notes = page.share("share0").map("notes", Note.class);
        story.leaderOf(lost).kill();
        story.passMillis(6_000);
        story.await(page.hawser().runAsync(tx -> Way.PUT.write(tx, notes, "healthy")))
                .orThrow();
        story.cluster.links().blackHole(page.name(), Direction.BOTH_WAYS);
        var hasty = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(300));
        story.await(page.hawser().runAsync(hasty, tx -> Way.PUT.write(tx, notes, "first")));
        story.cluster.links().reset(page.name());
        story.passMillis(3_000);

        var last = page.hawser().runAsync(tx -> Way.PUT.write(tx, notes, "last"));
        story.passMillis(11_000);

        assertThat(last.getNow(null)).isInstanceOf(Outcome.Committed.class);
    }

    private static SimulatedClient withNote(Scenario story) {
        SimulatedClient client = story.connect("share0");
        story.await(client.hawser()
                .runAsync(tx -> client.share("share0").map("notes", Note.class).put(tx, "a", new Note("", 0))));
        return client;
    }

    private static String textIn(Scenario story, SimulatedClient client) {
        story.passMillis(2_000);
        Note note = client.share("share0")
                .map("notes", Note.class)
                .get(client.hawser().snapshot(), "a");
        return Objects.requireNonNull(note).text;
    }
}
