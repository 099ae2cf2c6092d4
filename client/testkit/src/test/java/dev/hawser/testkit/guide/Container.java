package dev.hawser.testkit.guide;

public record Container(String number, Status status, int weightKg) {
    public enum Status {
        IN_YARD,
        ON_CRANE,
        LOADED
    }
}
