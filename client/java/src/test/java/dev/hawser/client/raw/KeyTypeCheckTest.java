package dev.hawser.client.raw;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.MappingException;
import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyTypeCheckTest {
    private static final CollectionKey BY_NUMBER = CollectionKey.of("slots", CollectionKind.INTEGER_MAP);
    private static final CollectionKey BY_NAME = CollectionKey.of("slots", CollectionKind.STRING_MAP);
    private static final byte[] OBJECT = Fields.of("", Values.ofLong(1));

    private final ContentsEditor editor =
            new ContentsEditor(Pages.EMPTY.with(List.of(new Change.Put(BY_NUMBER.keyOf(1), OBJECT))), 1, Runnable::run);

    @Test
    void aSampleThatHasPassedVouchesOnlyUntilItIsDeleted() {
        var check = new KeyTypeCheck(BY_NUMBER);
        ShareCopy first = copyAfter(new Change.Put(BY_NAME.keyOf("A-1"), OBJECT));
        ShareCopy second = copyAfter(new Change.Put(BY_NAME.keyOf("A-2"), OBJECT));
        ShareCopy third = copyAfter(new Change.Delete(BY_NUMBER.keyOf(1)));

        check.toRead(first);
        check.toRead(second);

        assertThatThrownBy(() -> check.toRead(third))
                .isInstanceOf(MappingException.class)
                .hasMessageContaining("holds STRING keys");
    }

    private ShareCopy copyAfter(Change change) {
        var out = new ByteWriter();
        change.write(out);
        editor.apply(out.toSlice());
        return new ShareCopy("yard", 1, editor.freeze(), List.of());
    }
}
