package dev.hawser.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.ToGateway;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Runs the fuzzer's target on valid conversations and on seeded mutations of them, without Jazzer's search. */
class WireFuzzerTest {
    private static final TxId ID = new TxId(0, 7, 1);
    private static final Key KEY = Key.of("k");
    private static final byte[] OBJECT = Fields.of("f", new byte[] {1});
    private static final Attempt ATTEMPT = new Attempt(
            ID,
            1,
            0,
            0,
            0,
            List.of(new Part(
                    1,
                    List.of(KEY, KeyRange.withPrefix(KEY)),
                    List.of(new Guard.Presence(KEY, false), new Guard.Between(KEY, 0, 9)),
                    List.of(
                            new Change.Put(KEY, OBJECT),
                            new Change.Patch(KEY, OBJECT),
                            new Change.Add(Key.of("n"), 1),
                            new Write.Append(Key.of("q"), OBJECT),
                            new Write.Place(Key.of("l"), KEY, Write.Where.AFTER, KEY, false),
                            new Write.Unplace(Key.of("l"), KEY)))));
    private static final List<ToGateway> CONVERSATION = List.of(
            new ToGateway.Open(2, List.of("gate", "new"), true),
            new ToGateway.Probe(1),
            new ToGateway.AskTurn(ID, 1, 0, 1_000, 0, 5_000, "label", Claim.of(ATTEMPT)),
            new ToGateway.Submit(ATTEMPT),
            new ToGateway.AskTurnIfDenied(ID, 1, 20_000, 1_000_000),
            new ToGateway.EndTurn(ID),
            new ToGateway.Acknowledge(ID, new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(1, 5)))),
            new ToGateway.Resolve(3, ID),
            new ToGateway.ListShares(4, "y"),
            new ToGateway.Admin(5, "status", "{}"),
            new ToGateway.Renew(""),
            new ToGateway.Close(2));
    private static final ToGateway HELLO = new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of(1, 2));

    private final Random random = new Random(1);

    @Test
    void aSessionSurvivesOrEndsAndHarmsNobodyElse() {
        byte[] valid = packets(CONVERSATION);
        assertThat(WireFuzzer.converse(true, valid)).isEqualTo(1);
        mutate(WireFuzzer.SESSION, valid, 1_500);
    }

    @Test
    void soDoesAGreeting() {
        mutate(WireFuzzer.NEW_LINK, packets(List.of(HELLO, new ToGateway.Submit(ATTEMPT))), 500);
    }

    @Test
    void whatAnyDecoderAcceptsSurvivesBeingEncodedAgain() {
        for (int target = WireFuzzer.SESSION + 1; target < WireFuzzer.TARGETS; target++) {
            for (ToGateway message : CONVERSATION) {
                mutate(target, message.encode(), 300);
            }
        }
    }

    private void mutate(int target, byte[] valid, int mutations) {
        for (int i = 0; i < mutations; i++) {
            byte[] input = new ByteWriter().writeByte(target).writeRaw(valid).toArray();
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                input[1 + random.nextInt(valid.length)] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
            }
            WireFuzzer.fuzzerTestOneInput(input);
        }
    }

    private static byte[] packets(List<ToGateway> messages) {
        var out = new ByteWriter();
        for (ToGateway message : messages) {
            byte[] packet = message.encode();
            out.writeByte(packet.length).writeRaw(packet);
        }
        return out.toArray();
    }
}
