# Tests that failed by chance
