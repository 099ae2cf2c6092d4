package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A Jazzer target for all that a gateway reads. The first byte picks a decoder or a session. A session gets the rest as
 * packets, each after a byte with its length. What the gateway lets through is applied to a real group's state, since
 * stores trust gateways. Any exception is a finding, and so is any harm to another session.
 */
public final class WireFuzzer {
    static final int NEW_LINK = 0;
    static final int SESSION = 1;
    private static final List<Function<ByteReader, Message>> DECODERS =
            List.of(ToGateway::read, ToProcess::read, ToGroup::read, ToHub::read, ToLane::read);
    static final int TARGETS = 2 + DECODERS.size();

    private WireFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        int target = Math.floorMod(input[0], TARGETS);
        byte[] rest = Arrays.copyOfRange(input, 1, input.length);
        if (target <= SESSION) {
            converse(target == SESSION, rest);
        } else {
            decode(DECODERS.get(target - 2), rest);
        }
    }

    private static void decode(Function<ByteReader, Message> decoder, byte[] bytes) {
        byte[] encoded;
        try {
            encoded = decoder.apply(new ByteReader(bytes)).encode();
        } catch (MalformedException refused) {
            return;
        }
        assertThat(decoder.apply(new ByteReader(encoded)).encode()).isEqualTo(encoded);
    }

    /** Returns how many of the packets' attempts reached a group. */
    static int converse(boolean welcomed, byte[] packets) {
        var scene = new Scene();
        var store = new ScriptedGroup();
        ScriptedProcess bystander = scene.process(scene.yard);
        ScriptedProcess stranger = welcomed ? scene.process(scene.yard, scene.berth) : new ScriptedProcess(scene);
        stranger.appliesFrames = false;
        int attempts = 0;
        for (int start = 0; start < packets.length; ) {
            int end = Math.min(packets.length, start + 1 + Byte.toUnsignedInt(packets[start]));
            stranger.post(Arrays.copyOfRange(packets, start + 1, end));
            scene.runMillis(3);
            for (ToGroup.Validate validate : scene.first.take(ToGroup.Validate.class)) {
                attempts++;
                Vote vote = validate.groups().size() == 1
                        ? store.commit(validate.attempt())
                        : store.prepare(validate.attempt());
                if (vote != null) {
                    scene.first.vote(validate.attempt(), vote);
                }
            }
            for (ToGroup.QueueForTurn turn : scene.first.take(ToGroup.QueueForTurn.class)) {
                scene.first.tell(new ToLane.TurnReady(turn.id(), turn.request(), 1, scene.clock.now()));
            }
            start = end;
        }
        store.restartFromCheckpoint();
        stranger.disconnect();
        assertUnharmed(scene, bystander);
        return attempts;
    }

    private static void assertUnharmed(Scene scene, ScriptedProcess bystander) {
        scene.first.commit(scene.yard, Scene.set("alive", 1));
        scene.runMillis(60);
        assertThat(bystander.counters(scene.yard)).containsKey("alive");
        assertThat(bystander.view).isLessThanOrEqualTo(Scene.START + scene.loop.nowMicros() + 1_000);
        GatewayReport report = scene.report();
        assertThat(List.of(report.sessions(), report.commitsInFlight(), report.turns()))
                .containsExactly(1, 0, 0);
    }
}
