# One cell without a majority stopped the creation of collections

**How it showed.** With three of ten nodes down, new collections were put in their cell and could not be born. Under a new leader of the directory, all were refused.

**The cause.** `Placer` took the cell of the answering node with the fewest homes, whatever state that cell was in.

**The fix.** It avoids a cell unless three of the five that a group would get there answer, and have fetched in this term. A first fix counted all of the cell's nodes,
which is not enough when those that answer share a machine or a zone.

**Test.** `CreationTest`.

**Cost.** None. A collection that is created before the directory has noticed the deaths, within three reports, can still be put in that cell, and is born when the cell is back.
That is among the README's known issues. Asking the cell first would only shorten the window, and founding the name again elsewhere needs a way to delete a group. Neither was built.

**A second reading.** By reading only. No further case was found, and the expected failure does test what the README describes.
