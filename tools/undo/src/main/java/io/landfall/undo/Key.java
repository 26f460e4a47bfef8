package io.landfall.undo;

public record Key(String collection, String key) {
    @Override
    public String toString() {
        return "'" + key + "' in " + collection;
    }
}
