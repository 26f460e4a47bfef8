"""A promise is a function of the record. It yields one finding for each case that it examines."""

PROMISES = {}


def promise(check):
    PROMISES[check.__name__.replace("_", "-")] = check
    return check


def expect(holds, complaint, *evidence):
    return None if holds else (complaint, evidence)
