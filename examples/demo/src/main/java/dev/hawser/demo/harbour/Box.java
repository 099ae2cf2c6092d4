package dev.hawser.demo.harbour;

import org.jspecify.annotations.Nullable;

/**
 * A container. It is stored under the slot that it stands in, and an empty slot has no object.
 *
 * @param celsius the temperature inside, if it is refrigerated
 * @param movedBy who put it where it is
 */
record Box(
        String number, String line, int weightKg, @Nullable Double celsius, String movedBy) {
    Box movedBy(String mover) {
        return new Box(number, line, weightKg, celsius, mover);
    }
}
