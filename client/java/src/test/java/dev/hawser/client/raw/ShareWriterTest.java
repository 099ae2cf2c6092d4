package dev.hawser.client.raw;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.InDoubtException;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.KnownFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ShareWriterTest {
    private static final byte[] ONE = Fields.of("n", new byte[] {1});
    private static final byte[] TWO = Fields.of("n", new byte[] {2});

    private final ShareCopy base = with(ShareCopy.of("yard", 0, Pages.EMPTY), ONE, "b", "d", "f");
    private final ShareWriter share = new ShareWriter(base, key -> {});

    @Test
    void aBlindRemovalOfAKeyInDoubtWaitsLikeARead() {
        var id = new TxId(0, 1, 1);
        var doubt = new Change.Put(Doubt.keyOf(id, 1), new Doubt(id, List.of(Key.of("d")), List.of()).toObject());
        List<Key> awaited = new ArrayList<>();
        var share = new ShareWriter(ShareCopy.of("yard", 0, base.pages().with(List.of(doubt))), awaited::add);

        share.removesOnly(Key.of("b"), KnownFields.ofRecord());
        share.removesOnly(Key.of("d"), KnownFields.ofRecord());

        assertThat(awaited).containsExactly(Key.of("d"));
        assertThat(share.spansRead()).containsExactly(Key.of("d"));
    }

    @Test
    void scanThatStopsEarlyReadsOnlyAsFarAsItGot() {
        share.scan(range("a", "z"), (key, object) -> !key.equals(Key.of("d")));

        assertThat(share.firstChangedRead(with(base, TWO, "c"))).isEqualTo(Key.of("c"));
        assertThat(share.firstChangedRead(with(base, TWO, "d"))).isEqualTo(Key.of("d"));
        assertThat(share.firstChangedRead(with(base, TWO, "da", "f"))).isNull();
    }

    @Test
    void absentKeyCountsAsRead() {
        assertThat(share.get(Key.of("x"))).isNull();
        assertThat(share.firstChangedRead(with(base, TWO, "x"))).isEqualTo(Key.of("x"));
    }

    @Test
    void rangesThatTouchAreJoined() {
        share.dependOn(range("a", "c"));
        share.dependOn(range("e", "g"));
        share.dependOn(range("x", "y"));
        share.dependOn(range("c", "f"));
        share.dependOn(Key.of("b"));

        assertThat(share.toPart(1).reads()).containsExactly(range("a", "g"), range("x", "y"));
    }

    @Test
    void deletingOwnAppendCancelsIt() {
        Key queue = Key.of("q");
        Write second = new Write.Append(queue, TWO);
        share.write(new Write.Append(queue, ONE));
        share.write(second);
        Key head = Objects.requireNonNull(share.pages().firstIn(KeyRange.withPrefix(queue)));
        share.write(new Change.Delete(head));

        assertThat(share.get(head)).isNull();
        assertThat(share.toPart(1).writes()).containsExactly(second);
    }

    @Test
    void onlyKeysInDoubtAreUnreadable() {
        TxId id = new TxId(0, 1, 2);
        var doubt = new Change.Put(Doubt.keyOf(id, 1), new Doubt(id, List.of(Key.of("d")), List.of()).toObject());
        ShareCopy doubtful = ShareCopy.of("yard", 0, base.pages().with(List.of(doubt)));

        assertThat(doubtful.get(Key.of("b"))).isEqualTo(ONE);
        doubtful.scan(range("a", "z"), (key, object) -> false);
        assertThatThrownBy(() -> doubtful.get(Key.of("d"))).isInstanceOf(InDoubtException.class);
        assertThatThrownBy(() -> doubtful.scan(range("a", "z"), (key, object) -> true))
                .isInstanceOf(InDoubtException.class);

        List<Key> waitedFor = new ArrayList<>();
        ShareWriter waiting = new ShareWriter(doubtful, waitedFor::add);
        waiting.get(Key.of("d"));
        assertThat(waitedFor).containsExactly(Key.of("d"));
        assertThat(waiting.firstDoubtfulRead(base)).isNull();
    }

    private static KeyRange range(String from, String to) {
        return new KeyRange(Key.of(from), Key.of(to));
    }

    private static ShareCopy with(ShareCopy copy, byte[] object, String... keys) {
        List<Change> puts = new ArrayList<>();
        for (String key : keys) {
            puts.add(new Change.Put(Key.of(key), object));
        }
        return ShareCopy.of(copy.name(), 0, copy.pages().with(puts));
    }
}
