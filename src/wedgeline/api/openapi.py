"""Describes JSON bodies in the OpenAPI document. They are the msgspec types that the commands and the gateway use."""

from typing import Any

import msgspec

REFERENCE_TEMPLATE = "#/components/schemas/{name}"
COMPONENT_SCHEMAS: dict[str, Any] = {}  # `describe_bodies` adds the types that the operations refer to.


class Error(msgspec.Struct):
    """`detail` names the cause."""

    detail: str


def _describe_content(body_type: object) -> dict[str, Any]:
    (schema,), components = msgspec.json.schema_components([body_type], ref_template=REFERENCE_TEMPLATE)
    COMPONENT_SCHEMAS.update(components)
    return {"content": {"application/json": {"schema": schema}}}


def describe_bodies(
    response_type: object, request_type: object = None, is_body_required: bool = True
) -> dict[str, Any]:
    """Return the keyword arguments with which a FastAPI route documents its bodies."""
    responses = {
        200: _describe_content(response_type),
        "4XX": {"description": "The request is refused.", **_describe_content(Error)},
        "5XX": {"description": "The registry, the gateway or the result is not available.", **_describe_content(Error)},
    }
    if request_type is None:
        return {"responses": responses}
    request_body = {"required": is_body_required, **_describe_content(request_type)}
    return {"responses": responses, "openapi_extra": {"requestBody": request_body}}
