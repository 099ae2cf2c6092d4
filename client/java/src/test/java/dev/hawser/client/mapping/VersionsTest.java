package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.values.Values;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An old program reads and writes what a new one has stored. */
class VersionsTest {
    private static final Key KEY = Key.of("container");

    enum NewStatus {
        LOADED,
        EMPTY,
        QUARANTINED
    }

    enum OldStatus {
        LOADED,
        EMPTY
    }

    record NewStop(String port, int berth) {}

    record OldStop(String port) {}

    record NewBox(
            int weight,
            @Nullable String owner,
            NewStatus status,
            NewStop next,
            List<NewStop> route,
            Set<NewStatus> history,
            Map<NewStatus, NewStop> where) {}

    record OldBox(
            int weight,
            @Nullable OldStatus status,
            OldStop next,
            List<OldStop> route,
            Set<OldStatus> history,
            Map<OldStatus, OldStop> where) {}

    private static final NewBox STORED = new NewBox(
            1,
            "Harborline",
            NewStatus.QUARANTINED,
            new NewStop("Oslo", 4),
            List.of(new NewStop("Riga", 1), new NewStop("Kiel", 2)),
            Set.of(NewStatus.LOADED, NewStatus.QUARANTINED),
            Map.of(NewStatus.LOADED, new NewStop("Riga", 1), NewStatus.QUARANTINED, new NewStop("Kiel", 2)));

    private final ObjectMapper<OldBox> old = ObjectMapper.of(OldBox.class);
    private final ShareWriter share = shareWith(ObjectMapper.of(NewBox.class).encode(STORED));

    @Test
    void puttingWhatWasReadSendsNothing() {
        old.put(share, KEY, read());
        assertThat(share.toPart(1).writes()).isEmpty();
    }

    @Test
    void aSmallObjectThatWasReadIsSentWholeWithTheFieldsThatThisVersionLacks() {
        ObjectMapper<NewStop> newer = ObjectMapper.of(NewStop.class);
        ObjectMapper<OldStop> older = ObjectMapper.of(OldStop.class);
        ShareWriter afterRead = shareWith(newer.encode(new NewStop("Oslo", 4)));
        ShareWriter blind = shareWith(newer.encode(new NewStop("Oslo", 4)));

        older.get(afterRead, KEY);
        older.put(afterRead, KEY, new OldStop("Bergen"));
        older.put(blind, KEY, new OldStop("Bergen"));

        assertThat(afterRead.toPart(1).writes()).singleElement().isInstanceOf(Change.Put.class);
        assertThat(newer.get(afterRead, KEY)).isEqualTo(new NewStop("Bergen", 4));
        assertThat(blind.toPart(1).writes()).singleElement().isInstanceOf(Change.Patch.class);
    }

    @Test
    void changingOneFieldSendsOnlyThatField() {
        OldBox box = read();
        old.put(share, KEY, new OldBox(2, box.status(), box.next(), box.route(), box.history(), box.where()));

        assertThat(share.toPart(1).writes())
                .singleElement()
                .isInstanceOfSatisfying(
                        Change.Patch.class,
                        patch -> assertThat(patch.fields()).isEqualTo(Fields.of("weight", Values.ofLong(2))));
    }

    @Test
    void unknownConstantsAreNullOrHidden() {
        OldBox box = read();
        assertThat(box.status()).isNull();
        assertThat(box.history()).containsExactly(OldStatus.LOADED);
        assertThat(box.where()).containsOnlyKeys(OldStatus.LOADED);
    }

    @Test
    void unknownPartsSurviveEditsAtEveryDepth() {
        read();
        old.put(share, KEY, edited(null));
        assertThat(stored()).isEqualTo(afterEdit(NewStatus.QUARANTINED));
    }

    @Test
    void blindPutThatKeepsNestedPartsBecomesARead() {
        old.put(share, KEY, edited(OldStatus.EMPTY));
        assertThat(share.hasRead(KEY)).isTrue();
        assertThat(stored()).isEqualTo(afterEdit(NewStatus.EMPTY));
    }

    @Test
    void blindPutKeepsUnknownFieldsWithoutReading() {
        record Bare(int weight) {}
        ObjectMapper.of(Bare.class).put(share, KEY, new Bare(9));

        assertThat(share.hasRead(KEY)).isFalse();
        assertThat(stored().weight()).isEqualTo(9);
        assertThat(stored().owner()).isEqualTo("Harborline");
    }

    @Test
    void blindPutOfNullRemovesTheField() {
        record Owned(@Nullable String owner) {}
        ObjectMapper.of(Owned.class).put(share, KEY, new Owned(null));
        assertThat(stored().owner()).isNull();
    }

    @Test
    void constantNamedUnknownStandsInAndIsNotWrittenBack() {
        enum Tolerant {
            LOADED,
            UNKNOWN
        }
        record Box(int weight, Tolerant status) {}
        ObjectMapper<Box> mapper = ObjectMapper.of(Box.class);

        assertThat(mapper.get(share, KEY)).isEqualTo(new Box(1, Tolerant.UNKNOWN));
        mapper.put(share, KEY, new Box(2, Tolerant.UNKNOWN));
        assertThat(stored().status()).isEqualTo(NewStatus.QUARANTINED);
    }

    private static OldBox edited(@Nullable OldStatus status) {
        return new OldBox(
                1,
                status,
                new OldStop("Bergen"),
                List.of(new OldStop("Hull"), new OldStop("Kiel")),
                Set.of(OldStatus.EMPTY),
                Map.of(OldStatus.LOADED, new OldStop("Hull")));
    }

    private static NewBox afterEdit(NewStatus status) {
        return new NewBox(
                1,
                "Harborline",
                status,
                new NewStop("Bergen", 4),
                List.of(new NewStop("Hull", 0), new NewStop("Kiel", 2)),
                Set.of(NewStatus.EMPTY, NewStatus.QUARANTINED),
                Map.of(NewStatus.LOADED, new NewStop("Hull", 1), NewStatus.QUARANTINED, new NewStop("Kiel", 2)));
    }

    private OldBox read() {
        return Objects.requireNonNull(old.get(share, KEY));
    }

    private NewBox stored() {
        return ObjectMapper.of(NewBox.class).decode(Objects.requireNonNull(share.peek(KEY)));
    }

    private static ShareWriter shareWith(byte[] object) {
        Pages objects = Pages.EMPTY.with(List.of(new Change.Put(KEY, object)));
        return new ShareWriter(ShareCopy.of("yard", 0, objects), key -> {});
    }
}
