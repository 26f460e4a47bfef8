package io.landfall.checker;

import java.util.List;

/// How one promise fared.
///
/// @param promise a short name that does not change
/// @param checked how many cases the history offered; with none, "kept" says nothing
/// @param examples the first few violations
public record Verdict(String promise, String claim, long checked, long violations, List<String> examples) {
    public boolean kept() {
        return violations == 0;
    }
}
