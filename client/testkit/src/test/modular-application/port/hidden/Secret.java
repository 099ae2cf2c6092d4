package port.hidden;

public record Secret(String text) {}
