package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A distant page types into an entry without reading it, while a crowd takes turns to rewrite that. */
@SuppressWarnings("NullAway.Init") // Each story begins with a cast of its own.
class BlindWritesBesideTurnsTest {
    record Note(String title, String text, long edits) {}

    enum Way {
        PUT,
        SET,
        SET_IF,
        SET_AND_ADD;

        void write(Transaction tx, SharedMap<String, Note> notes, String text) {
            switch (this) {
                case PUT -> notes.put(tx, "a", new Note("plan", text, 0));
                case SET -> notes.update(tx, "a", Update.set("text", text));
                case SET_IF -> notes.update(tx, "a", Update.set("text", text).onlyIf("title", "plan"));
                case SET_AND_ADD ->
                    notes.update(tx, "a", Update.set("text", text).andAdd("edits", 1));
            }
        }
    }

    private Scenario story;
    private Writers crowd;
    private SimulatedClient page;

    @ParameterizedTest
    @CsvSource({"SET, 3", "SET_IF, 3", "SET_AND_ADD, 3", "PUT, 100", "SET, 100", "SET_AND_ADD, 100"})
    void noKeystrokeIsDeniedAndTheCrowdKeepsItsRate(Way way, int rewriters) {
        begin(1, rewriters, 100);
        crowd.resetScore();
        story.passMillis(1_000);
        int calm = crowd.commits();
        crowd.resetScore();

        var calls = type(way, 30, 100);

        assertThat(crowd.commits() / 3.0).isGreaterThan(0.9 * calm);
        story.passMillis(600);
        assertThat(calls)
                .allSatisfy(call -> assertThat(call.getNow(null))
                        .isInstanceOfSatisfying(
                                Outcome.Committed.class,
                                committed -> assertThat(committed.attempts()).isOne()));
        crowd.finish();
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 8);
    }

    /** A slow rewriter's turn outlasts the leader's patience, so some keystrokes are denied, and the backlog must catch up. */
    @ParameterizedTest
    @MethodSource("seeds")
    void allKeystrokesCommitInOrderAndNoRewriterStarves(int seed) {
        var random = new SplittableRandom(seed);
        begin(seed, random.nextInt(2, 60), random.nextInt(20, 200));
        var slow = new Writers(story, random.nextInt(1, 3));
        slow.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(75)));
        story.passMillis(1_000);
        slow.repeat("slow", BlindWritesBesideTurnsTest::rewrite);

        var calls = type(Way.values()[seed % Way.values().length], 150, random.nextInt(20, 100));
        story.passMillis(4_000);

        assertThat(calls).allSatisfy(call -> assertThat(call.getNow(null)).isInstanceOf(Outcome.Committed.class));
        assertThat(notesOf(page).require(page.hawser().snapshot(), "a").text).isEqualTo("150");
        slow.finish();
        crowd.finish();
    }

    private void begin(int seed, int rewriters, int oneWayMillis) {
        story = new Scenario(Shape.plain(3, 3, 1), seed);
        page = story.connect("share0");
        story.await(page.hawser().runAsync(tx -> Way.PUT.write(tx, notesOf(page), "")));
        crowd = new Writers(story, rewriters).repeat("storm", BlindWritesBesideTurnsTest::rewrite);
        story.cluster.links().lengthen(page.name(), Micros.ofMillis(oneWayMillis));
        story.passMillis(1_500);
    }

    private List<CompletableFuture<? extends Outcome<?>>> type(Way way, int letters, int gapMillis) {
        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
        for (int letter = 1; letter <= letters; letter++) {
            String text = "" + letter;
            calls.add(page.hawser().runAsync(tx -> way.write(tx, notesOf(page), text)));
            story.passMillis(gapMillis);
        }
        return calls;
    }

    private static void rewrite(Writer writer, Transaction tx) {
        SharedMap<String, Note> notes = notesOf(writer.client);
        Note note = Objects.requireNonNull(notes.get(tx, "a"));
        notes.put(tx, "a", new Note(note.title, note.text, note.edits + 1));
    }

    private static SharedMap<String, Note> notesOf(SimulatedClient client) {
        return client.share("share0").map("notes", Note.class);
    }
}
