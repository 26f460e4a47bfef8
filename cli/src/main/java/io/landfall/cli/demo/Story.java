package io.landfall.cli.demo;

/// What a newcomer can ask the demo to do.
public enum Story {
    KILL_A_COORDINATOR,
    CUT_CAPACITY_OFF
}
