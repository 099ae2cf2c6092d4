package dev.hawser.kernel.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway's walk over an attempt must agree with the decoder that its leader will use. */
class EncodedPartsTest {
    private static final byte[] OBJECT = {1, 'a', 1, 7, 1, 'b', 2, 8, 9};
    private static final byte[] PATCH = {1, 'a', 0, 1, 'b', 1, 8};

    @Test
    void itTakesAndSumsUpExactlyWhatTheDecoderTakes() {
        var random = new Random(1);
        int taken = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = encode(everyKindOfItem(key(2)));
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                bytes[random.nextInt(bytes.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(-1, 11) : random.nextInt());
            }
            taken += agreeOn(bytes) ? 1 : 0;
        }
        assertThat(taken).isBetween(8_000, 16_000);
    }

    @Test
    void itAgreesOnTheLongestKeyOfEachKindOfWrite() {
        for (int length = Key.MAX_BYTES - 4; length <= Key.MAX_DERIVED_BYTES; length++) {
            for (Write write : everyKindOfWrite(key(length))) {
                agreeOn(encode(List.of(new Part(1, List.of(), List.of(), List.of(write)))));
            }
        }
        assertThat(agreeOn(encode(everyKindOfItem(key(Key.MAX_BYTES - 3))))).isTrue();
        assertThat(agreeOn(encode(everyKindOfItem(key(Key.MAX_BYTES - 2))))).isFalse();
    }

    @Test
    void itsItemsCountTowardsThePacketsLimit() {
        var in = new ByteReader(encode(everyKindOfItem(key(2)))).limitItems(12);

        assertThatThrownBy(() -> EncodedParts.read(in)).hasMessageContaining("too many items");
    }

    /** Tells whether both take the bytes. */
    private static boolean agreeOn(byte[] bytes) {
        Optional<List<Part>> decoded = unlessMalformed(() -> decodeAndCheck(bytes));
        Optional<EncodedParts> walked = unlessMalformed(() -> EncodedParts.read(new ByteReader(bytes)));
        assertThat(walked.isPresent()).isEqualTo(decoded.isPresent());
        walked.ifPresent(parts -> compare(parts, decoded.orElseThrow()));
        return walked.isPresent();
    }

    private static void compare(EncodedParts walked, List<Part> decoded) {
        var attempt = new Attempt(new TxId(0, 1, 1), 1, 0, 0, 0, decoded);
        assertThat(walked.size()).isEqualTo(decoded.size());
        assertThat(walked.heldBytes()).isEqualTo(attempt.heldBytes());
        assertThat(walked.writeNothing()).isEqualTo(attempt.writesNothing());
        assertThat(walked.onlyDelete())
                .isEqualTo(decoded.stream()
                        .flatMap(part -> part.writes().stream())
                        .allMatch(write -> write instanceof Change.Delete || write instanceof Write.Unplace));
        for (int i = 0; i < decoded.size(); i++) {
            Part part = decoded.get(i);
            var alone = new ByteWriter();
            walked.write(i, alone);
            ByteReader in = alone.toSlice().reader();
            assertThat(encode(List.of(walked.get(i), Part.read(in)))).isEqualTo(encode(List.of(part, part)));
            in.expectEnd();
            assertThat(walked.share(i)).isEqualTo(part.share());
            assertThat(List.of(
                            walked.isEmpty(i),
                            walked.reads(i),
                            walked.writes(i),
                            walked.appends(i) || walked.changesAList(i)))
                    .isEqualTo(List.of(
                            part.isEmpty(),
                            !part.reads().isEmpty(),
                            !part.writes().isEmpty(),
                            part.writes().stream().anyMatch(Write::changesAnOrder)));
        }
    }

    private static List<Part> decodeAndCheck(byte[] bytes) {
        List<Part> parts = new ByteReader(bytes).readList(Part::read);
        parts.forEach(Part::check);
        boolean rises = IntStream.range(1, parts.size())
                .allMatch(i -> parts.get(i).share() > parts.get(i - 1).share());
        ByteReader.require(rises && !parts.isEmpty(), "the shares must rise");
        return parts;
    }

    private static <T> Optional<T> unlessMalformed(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (MalformedException rejected) {
            return Optional.empty();
        }
    }

    private static List<Part> everyKindOfItem(Key key) {
        List<Guard> guards = List.of(
                new Guard.Presence(key, true),
                new Guard.Matches(key, PATCH),
                new Guard.Matches(key, PATCH, false),
                new Guard.Between(key, -1, 300));
        return List.of(
                new Part(1, List.of(key, new KeyRange(key(1), key(3))), List.of(), List.of()),
                new Part(3, List.of(), guards, List.of()),
                Part.mentionOf(5),
                new Part(200, List.of(), List.of(), everyKindOfWrite(key)));
    }

    private static List<Write> everyKindOfWrite(Key key) {
        return List.of(
                new Change.Put(key, OBJECT),
                new Change.Delete(key),
                new Change.Patch(key, PATCH),
                new Change.Add(key, -200),
                new Write.PatchIfPresent(key, PATCH),
                new Write.Replace(key, PATCH),
                new Write.Append(key, OBJECT),
                new Write.Place(key, key(1), Write.Where.AFTER, key(3), true),
                new Write.Unplace(key, key(2)));
    }

    private static Key key(int length) {
        return Key.read(
                new ByteWriter().writeString("k".repeat(length)).toSlice().reader());
    }

    private static byte[] encode(List<Part> parts) {
        return new ByteWriter().writeList(parts, Part::write).toArray();
    }
}
