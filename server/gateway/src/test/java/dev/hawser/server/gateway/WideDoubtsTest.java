package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The yard has a commit in doubt that also writes the berth. See journal/bugs/an-old-client-misreads-a-wide-doubt.md. */
class WideDoubtsTest {
    private final Scene scene = new Scene(FramesTest.SETTINGS);
    private final TxId move = scene.newId(0);
    private final Key key = Doubt.keyOf(move, 1);
    private final Doubt wide =
            new Doubt(move, List.of(Key.of("slot")), Doubt.bounds(List.of(scene.berth.id() - 1, 100_000)));

    /** The doubt is in the tail or in the base. */
    @ParameterizedTest
    @ValueSource(ints = {100, 6_000})
    void anOldClientIsToldOfAShareThatItOpensLater(int millis) {
        ScriptedProcess old = scene.process(scene.yard);
        park();
        scene.runMillis(millis);

        old.askToOpen(scene.berth);
        old.onFrame =
                () -> assertThat(!old.holds(scene.berth) || listsTheBerth(old)).isTrue();
        scene.runMillis(100);

        assertThat(listsTheBerth(old)).isTrue();
    }

    @Test
    void andOfOneThatCatchesUpInItsNextSession() {
        ScriptedProcess old = scene.process(scene.yard, scene.berth);
        park();
        scene.runMillis(200);
        old.disconnect();
        scene.second.commit(scene.berth, set("slot", 1));
        scene.runMillis(6_000);

        ScriptedProcess resumed = old.fork(ToGateway.Hello.Role.ORDINARY);
        scene.runMillis(200);

        assertThat(listsTheBerth(resumed)).isTrue();
    }

    @Test
    void aDoubtThatHasEndedStaysAway() {
        ScriptedProcess old = scene.process(scene.yard);
        park();
        scene.runMillis(6_000);
        scene.first.commit(scene.yard, Doubt.committedAt(key, Scene.START), new Change.Delete(key));

        old.askToOpen(scene.berth);
        scene.runMillis(100);

        assertThat(old.holds(scene.berth)).isTrue();
        assertThat(old.objects(scene.yard)).isEmpty();
    }

    @Test
    void aNewClientKeepsTheBounds() {
        park();
        var process = new ScriptedProcess(scene);
        process.say(new ToGateway.Hello(
                ToGateway.VERSION, 0, "", 0, List.of(), ToGateway.Hello.Role.ORDINARY, List.of(), List.of(), 9));

        process.askToOpen(scene.yard, scene.berth);
        scene.runMillis(100);

        assertThat(doubtOf(process)).isEqualTo(wide);
    }

    private void park() {
        scene.first.commit(scene.yard, new Change.Put(key, wide.toObject()));
    }

    private boolean listsTheBerth(ScriptedProcess process) {
        assertThat(doubtOf(process).spans()).isEqualTo(wide.spans());
        return doubtOf(process).otherShares().contains(scene.berth.id());
    }

    private Doubt doubtOf(ScriptedProcess process) {
        return Doubt.fromObject(HexFormat.of()
                .parseHex(Objects.requireNonNull(process.objects(scene.yard).get(key))));
    }
}
