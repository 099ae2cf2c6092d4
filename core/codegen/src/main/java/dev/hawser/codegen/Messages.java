package dev.hawser.codegen;

import java.util.List;
import javax.lang.model.element.TypeElement;

/** A {@link Wire.Family}, with its messages in the order of their kinds. */
record Messages(TypeElement type, Wire.Reader reader, List<Layout> layouts, List<Integer> kindsByHand) {
    String name() {
        return type.getSimpleName().toString();
    }

    boolean concernsProcesses() {
        return reader == Wire.Reader.GATEWAY || reader == Wire.Reader.PROCESS;
    }
}
