"""Walks the SDKs' types beside the server's verdicts on the members of a request."""

import collections.abc
import tomllib
import types
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Annotated, Any, Literal, Union, get_args, get_origin

from local_group import REPOSITORY
from typing_extensions import get_type_hints, is_typeddict

SHAPES = tomllib.loads((REPOSITORY / "crates/server/src/parse/verdicts.toml").read_text())
# The SDKs send these arguments as headers. They select a provider's accounts and features.
HEADER_ARGUMENTS = {"betas", "user_profile_id", "workspace_id"}


@dataclass
class Member:
    """A member of an SDK type, or with the verdict `unknown_type`, an object whose `type` the server lacks."""

    path: str
    verdict: str | None
    # Top-level parameters that hold this member, with a value that has an effect.
    parameters: dict[str, Any]


def list_alternatives(annotation: Any) -> list[Any]:
    if hasattr(annotation, "__value__"):
        return list_alternatives(annotation.__value__)
    if get_origin(annotation) is Annotated:
        return list_alternatives(get_args(annotation)[0])
    if get_origin(annotation) in (Union, types.UnionType):
        return [alternative for argument in get_args(annotation) for alternative in list_alternatives(argument)]
    return [] if annotation is type(None) else [annotation]


def get_fields(annotation: Any) -> dict[str, Any]:
    """Returns the annotation of each member by its name in JSON. It is empty unless `annotation` is an object type."""
    if is_typeddict(annotation):
        return get_type_hints(annotation)
    return {field.alias or name: field.annotation for name, field in getattr(annotation, "model_fields", {}).items()}


def is_array(annotation: Any) -> bool:
    return get_origin(annotation) in (list, collections.abc.Iterable, collections.abc.Sequence)


def create_sample(annotation: Any, excluded_values: list[Any]) -> Any:
    """Returns a value for `annotation` that is not in `excluded_values`."""
    samples: list[Any] = []
    for alternative in list_alternatives(annotation):
        if get_origin(alternative) is Literal:
            samples += get_args(alternative)
        else:
            samples.append({str: "a", int: 2, float: 0.5, bool: True}.get(alternative, {"type": "object"}))
    return next(sample for sample in samples if sample not in excluded_values)


def list_ancestors(shape_name: str) -> list[dict[str, Any]]:
    shape = SHAPES[shape_name]
    return [shape, *(list_ancestors(shape["extends"]) if "extends" in shape else [])]


def find_verdict(shape_name: str, name: str) -> tuple[str | None, Any]:
    """Returns the verdict, and its neutral values or nested shape."""
    for shape in list_ancestors(shape_name):
        for verdict in ("applied", "ignored", "restricted", "nested"):
            if name in shape.get(verdict, ()):
                return verdict, shape[verdict][name] if isinstance(shape[verdict], dict) else []
    return None, []


def walk_type(annotation: Any, shape_name: str, path: str, wrap_value: Callable[[Any], Any]) -> Iterator[Member]:
    """`wrap_value` returns top-level parameters that have its argument at `path`."""
    for alternative in list_alternatives(annotation):
        if is_array(alternative):
            yield from walk_type(get_args(alternative)[0], shape_name, f"{path}[0]", lambda value: wrap_value([value]))
        elif fields := get_fields(alternative):
            yield from walk_object(fields, shape_name, path, wrap_value)


def walk_object(
    fields: dict[str, Any], shape_name: str, path: str, wrap_value: Callable[[Any], Any]
) -> Iterator[Member]:
    required_names = ("type", "role", "name", "text", "input_schema") if path else ()
    minimal_object = {name: create_sample(fields[name], []) for name in required_names if name in fields}
    variants = {
        name: shape for parent in list_ancestors(shape_name) for name, shape in parent.get("variants", {}).items()
    }
    if variants:
        type_name = minimal_object.get("type", "")
        if type_name not in variants:
            verdict = {"built_in_tool": "built_in_tool", "attachment_part": "attachment"}.get(variants.get("*", ""))
            yield Member(path, verdict or "unknown_type", wrap_value(minimal_object))
            return
        shape_name = variants[type_name]
    if path and SHAPES[shape_name].get("is_open"):
        return
    for name, annotation in fields.items():
        if (variants and name == "type") or (not path and name in HEADER_ARGUMENTS):
            continue

        def wrap_member(value: Any, name: str = name) -> Any:
            return wrap_value(minimal_object | {name: value})

        member_path = f"{path}.{name}".removeprefix(".")
        verdict, argument = find_verdict(shape_name, name)
        if verdict == "nested":
            yield from walk_type(annotation, argument, member_path, wrap_member)
        else:
            yield Member(member_path, verdict, wrap_member(create_sample(annotation, argument)))


def list_enumerated_options(annotation: Any) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yields (`PATH=VALUE`, top-level parameters) for each literal of a parameter, or of a member of a parameter."""

    def list_literals(annotation: Any) -> list[Any]:
        return [
            value for item in list_alternatives(annotation) if get_origin(item) is Literal for value in get_args(item)
        ]

    for body_type in list_alternatives(annotation):
        for name, parameter in get_fields(body_type).items():
            if name == "model":
                continue
            yield from ((f"{name}={value}", {name: value}) for value in list_literals(parameter))
            for fields in map(get_fields, list_alternatives(parameter)):
                base = dict(zip(["type"], list_literals(fields.get("type")), strict=False))
                for member, member_type in fields.items():
                    for value in list_literals(member_type):
                        yield f"{name}.{member}={value}", {name: base | {member: value}}
