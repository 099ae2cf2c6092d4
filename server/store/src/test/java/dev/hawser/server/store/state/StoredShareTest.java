package dev.hawser.server.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.server.shares.ShareCopy;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas put off their changes for different times, so no answer may show that any was put off. */
class StoredShareTest {
    private static final Key KEY = Key.of("key");

    private final WriteBehind writeBehind = new WriteBehind();
    private final Random random = new Random(1);

    @ParameterizedTest(name = "{0} shares of {1} keys, of which one step in {2} needs the tree")
    @CsvSource({"1, 20, 5", "2, 3000, 2000", "300, 10, 50"})
    void answersAsIfEachChangeWereMadeAtOnce(int shareCount, int keyCount, int stepsPerSettling) {
        List<StoredShare> shares = new ArrayList<>();
        List<ShareObjects> models = new ArrayList<>();
        for (int i = 0; i < shareCount; i++) {
            shares.add(new StoredShare(writeBehind));
            models.add(new ShareObjects());
        }
        for (long time = 100; time < 20_000; time++) {
            int which = random.nextInt(shareCount);
            StoredShare share = shares.get(which);
            ShareObjects model = models.get(which);
            Change change = anyChange(random.nextInt(keyCount));
            long commitTime = change instanceof Change.Add ? time - random.nextInt(50) : time;

            assertThat(share.apply(change, commitTime)).isEqualTo(model.apply(change, commitTime));

            Key key = keyOf(random.nextInt(keyCount));
            long snapshot = random.nextLong(time);
            assertThat(share.writtenAfter(key, snapshot)).isEqualTo(model.writtenAfter(key, snapshot));
            assertThat(share.lastWrite()).isEqualTo(model.lastWrite());
            assertThat(share.largestBytes()).isGreaterThanOrEqualTo(model.largestBytes());
            if (random.nextInt(stepsPerSettling) == 0) {
                compareInDepth(share, model, key, snapshot);
            }
        }
        for (int i = 0; i < shareCount; i++) {
            Supplier<ShareCopy> frozen = shares.get(i).freezeQuickly();
            shares.get(i).apply(new Change.Put(keyOf(1), Fields.NONE), Long.MAX_VALUE);
            assertThat(frozen.get().chunks(1 << 30).next())
                    .isEqualTo(models.get(i).freeze().chunks(1 << 30).next());
        }
    }

    @Test
    void aDeleteThatAPendingPutHasUndoneDoesNotRaiseTheHorizon() {
        var share = new StoredShare(writeBehind);
        share.apply(new Change.Put(KEY, Fields.NONE), 1);
        share.apply(new Change.Delete(KEY), 2);
        share.apply(new Change.Put(KEY, Fields.NONE), 3);

        share.forgetDeletesThrough(2);

        assertThat(share.horizon()).isZero();
    }

    private void compareInDepth(StoredShare share, ShareObjects model, Key key, long snapshot) {
        switch (random.nextInt(4)) {
            case 0 -> assertThat(share.objectAt(key)).isEqualTo(model.objectAt(key));
            case 1 -> assertThat(share.lastWriteOf(key)).isEqualTo(model.lastWriteOf(key));
            case 2 -> {
                var range = new KeyRange(key, Key.RESERVED);
                assertThat(share.writtenAfter(range, snapshot)).isEqualTo(model.writtenAfter(range, snapshot));
            }
            default -> {
                share.forgetDeletesThrough(snapshot);
                model.forgetDeletesThrough(snapshot);
                assertThat(share.horizon()).isEqualTo(model.horizon());
            }
        }
    }

    private Change anyChange(int number) {
        Key key = keyOf(number);
        if (number % 5 == 0) {
            return new Change.Add(key, random.nextInt());
        }
        byte[] fields = Fields.of("field " + random.nextInt(4), new byte[1 + random.nextInt(200)]);
        int kind = random.nextInt(20);
        if (kind == 0) {
            return new Change.Delete(key);
        }
        return kind % 2 == 0 ? new Change.Put(key, fields) : new Change.Patch(key, fields);
    }

    private static Key keyOf(int number) {
        return Key.of("key " + number);
    }
}
