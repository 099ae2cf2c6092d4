package dev.hawser.testkit.guide;

import dev.hawser.Identity;

public record Container(@Identity String number, Status status, int weightKg) {
    public enum Status {
        IN_YARD,
        ON_CRANE,
        LOADED
    }
}
