package dev.hawser.replication.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Admissions;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Terms;
import dev.hawser.replication.message.Credential;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Runs the fuzzer's target on valid inputs and on seeded mutations of them, without Jazzer's search. */
class DecoderFuzzerTest {
    private static final int MUTATIONS = 3_000;
    private static final Position POSITION = new Position(2, 9);
    private static final Members MEMBERS = new Members(List.of(1, 2, 3), List.of(4));
    private static final List<Entry> ENTRIES = List.of(
            new Entry(2, 10, new Operation.Noop()),
            new Entry(2, 11, new Operation.Part(new byte[] {1, 2, 3}, true)),
            new Entry(3, 12, MEMBERS),
            new Entry(3, 13, new Operation.Admit(List.of(1, 4))));

    private final Random random = new Random(1);

    @Test
    void messagesAreDecodedOrRefused() {
        for (Message message : List.of(
                new Message.Append(1, POSITION, 9, ENTRIES),
                new Message.Ack(1, 9),
                new Message.Mismatch(1, 9, 7),
                new Message.Beat(1, POSITION, 9, 5, true),
                new Message.Alive(),
                new Message.VoteRequest(-5, Message.Ballot.HANDOVER, POSITION),
                new Message.Vote(-5, 3, true),
                new Message.TakeOver(POSITION),
                new Message.Readmit(-7, 9),
                new Message.Replaced(-7),
                new Message.Abstention(-5),
                new Message.Compare(POSITION),
                new Message.Compared(POSITION, true),
                new Message.Offer(
                        new Message.Beat(1, POSITION, 9, 5, true), POSITION, Terms.NONE.after(POSITION), 100, 12),
                new Message.Fetch(9, 50, 10),
                new Message.Piece(9, 50, new byte[10]),
                new Message.Trial(-5, 60_000),
                new Message.Ballast(-5, 2, new byte[10]),
                new Message.GotBallast(-5, 2),
                new Message.Passed(-5),
                new Message.Relayed(2, new byte[10]),
                new Message.Spoiled(9))) {
            var envelope = new Envelope(3, -7, Credential.admittedBy(POSITION), message);
            assertThat(Envelope.decode(envelope.encode()))
                    .usingRecursiveComparison()
                    .isEqualTo(envelope);
            fuzz(DecoderFuzzer.MESSAGE, envelope.encode());
        }
    }

    @Test
    void segmentsAreDecodedOrRefused() {
        var record = new ByteWriter().writeRaw(new byte[] {5, 3, 1, 0, 0, 0, 0, 2, 7, 0, 0, 0});
        Entry.writeAll(ENTRIES, record);

        fuzz(DecoderFuzzer.FLUSH_PAYLOAD, record.toArray());
        assertNoticesEveryChangedByte(DecoderFuzzer.RAW_SEGMENT, DecoderFuzzer.flush(record.toArray()));
    }

    @Test
    void checkpointsAreDecodedOrRefused() {
        var header = new ByteWriter().writeString("hawser checkpoint").writeRaw(new byte[] {1, 0, 2, 9, 0});
        MEMBERS.write(header);
        new Admissions(Map.of(2, POSITION)).write(header);
        Terms.NONE.after(POSITION).write(header);

        fuzz(DecoderFuzzer.CHECKPOINT_HEADER, header.toArray());
        assertNoticesEveryChangedByte(DecoderFuzzer.RAW_CHECKPOINT, DecoderFuzzer.checkpoint(header.toArray()));
    }

    private void assertNoticesEveryChangedByte(int decoder, byte[] valid) {
        fuzz(decoder, valid);
        for (int i = 0; i < valid.length; i++) {
            byte[] changed = valid.clone();
            changed[i] ^= 1;
            assertThat(DecoderFuzzer.accepts(decoder, changed))
                    .as("a change of byte %s passes", i)
                    .isFalse();
        }
    }

    private void fuzz(int decoder, byte[] valid) {
        assertThat(DecoderFuzzer.accepts(decoder, valid)).isTrue();
        for (int i = 0; i < MUTATIONS; i++) {
            byte[] mutant =
                    Arrays.copyOf(valid, random.nextBoolean() ? valid.length : 1 + random.nextInt(2 * valid.length));
            for (int changes = random.nextInt(4); changes >= 0; changes--) {
                mutant[random.nextInt(mutant.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
            }
            DecoderFuzzer.accepts(decoder, mutant);
        }
    }
}
