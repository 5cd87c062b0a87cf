//! PROJJSON, in which GeoParquet spells a system out. It has the parts of well-known text, and is read as that.

use super::code;
use serde_json::Value;

/// Its code if EPSG has one, and its well-known text. The parts for heights are left out.
pub fn texts(json: &str) -> Option<impl Iterator<Item = String>> {
    let whole: Value = serde_json::from_str(json).ok()?;
    let flat = whole["components"].get(0).unwrap_or(&whole);
    let system = flat.get("source_crs").unwrap_or(flat);
    let code = |part: &Value| {
        let id = part.get("id").unwrap_or(&part["ids"][0]);
        Some(format!("{}:{}", id["authority"].as_str()?, id["code"].to_string().trim_matches('"')))
    };
    let code = code(system).or_else(|| code(&whole)).filter(|own| code::epsg(own).is_some());
    let text = match flat.get("transformation") {
        Some(own) => shift(own).and_then(|shift| well_known(system, &shift)),
        None => well_known(system, ""),
    };
    Some(code.into_iter().chain(text))
}

/// `KEYWORD["name",members,ID[...]]`.
fn node(keyword: &str, part: &Value, members: &[&str]) -> String {
    let name = format!("\"{}\"", part["name"].as_str().unwrap_or("unknown").replace('"', ""));
    let id = (part["id"]["authority"] == "EPSG").then(|| format!("ID[\"EPSG\",{}]", part["id"]["code"]));
    let all = [&*name].into_iter().chain(members.iter().copied()).chain(id.as_deref());
    format!("{keyword}[{}]", Vec::from_iter(all.filter(|own| !own.is_empty())).join(","))
}

/// Its keyword, and its size in metres or radians.
fn size(unit: &Value) -> Option<(&'static str, f64)> {
    match unit.as_str().or(unit["type"].as_str())? {
        "metre" => Some(("LENGTHUNIT", 1.0)),
        "degree" => Some(("ANGLEUNIT", 1f64.to_radians())),
        "unity" => Some(("SCALEUNIT", 1.0)),
        "LinearUnit" => Some(("LENGTHUNIT", unit["conversion_factor"].as_f64()?)),
        "AngularUnit" => Some(("ANGLEUNIT", unit["conversion_factor"].as_f64()?)),
        "ScaleUnit" => Some(("SCALEUNIT", unit["conversion_factor"].as_f64()?)),
        _ => None,
    }
}

fn unit(unit: &Value) -> Option<String> {
    let (keyword, size) = size(unit)?;
    Some(format!("{keyword}[\"{}\",{size}]", unit.as_str().or(unit["name"].as_str())?.replace('"', "")))
}

/// Of a number that is in metres or degrees, unless it has a unit beside it.
fn plain(number: &Value) -> Option<f64> {
    number.as_f64().or_else(|| {
        let ((keyword, size), value) = (size(&number["unit"])?, number["value"].as_f64()?);
        Some(if keyword == "ANGLEUNIT" { (value * size).to_degrees() } else { value * size })
    })
}

fn well_known(system: &Value, shift: &str) -> Option<String> {
    let axes = system["coordinate_system"]["axis"].as_array()?.get(..2)?;
    let own_unit = unit(&axes[0]["unit"])?;
    let Some(base) = system.get("base_crs") else {
        let is_geographic = system["coordinate_system"]["subtype"] == "ellipsoidal";
        return is_geographic.then_some(node("GEOGCRS", system, &[&datum(system, shift)?, &own_unit]));
    };
    let conversion = Some(&system["conversion"]).filter(|_| system["type"] == "ProjectedCRS")?;
    let mut members = vec![node("METHOD", &conversion["method"], &[])];
    for own in conversion["parameters"].as_array()? {
        members.push(node("PARAMETER", own, &[&own["value"].as_f64()?.to_string(), &unit(&own["unit"])?]));
    }
    let axis = |own: &Value| Some(node("AXIS", own, &[own["direction"].as_str()?, &own_unit]));
    let base = node("BASEGEOGCRS", base, &[&datum(base, shift)?]);
    let conversion = node("CONVERSION", conversion, &[&members.join(",")]);
    Some(node(
        "PROJCRS",
        system,
        &[&base, &conversion, "CS[Cartesian,2]", &axis(&axes[0])?, &axis(&axes[1])?],
    ))
}

/// With its prime meridian.
fn datum(system: &Value, shift: &str) -> Option<String> {
    let datum = system.get("datum").or(system.get("datum_ensemble"))?;
    let ellipsoid = &datum["ellipsoid"];
    let major = plain(ellipsoid.get("radius").unwrap_or(&ellipsoid["semi_major_axis"]))?;
    let by_minor = plain(&ellipsoid["semi_minor_axis"]).filter(|&own| own != major);
    let inverse = plain(&ellipsoid["inverse_flattening"]).or(by_minor.map(|own| major / (major - own)));
    let figures = format!("{major},{},LENGTHUNIT[\"metre\",1]", inverse.unwrap_or(0.0));
    let meridian = datum.get("prime_meridian").map_or(Some(0.0), |own| plain(&own["longitude"]))?;
    let meridian = format!("{meridian},{}", unit(&"degree".into())?);
    Some(format!(
        "{},{}",
        node("DATUM", datum, &[&node("ELLIPSOID", ellipsoid, &[&figures]), shift]),
        node("PRIMEM", &datum["prime_meridian"], &[&meridian])
    ))
}

/// Where its datum lies. `None` if that is not by Helmert's parameters, which EPSG numbers from 8605.
fn shift(transformation: &Value) -> Option<String> {
    let mut numbers = [0.0; 7];
    let turn =
        if transformation["method"]["name"].as_str()?.starts_with("Coordinate Frame") { -1.0 } else { 1.0 };
    for own in transformation["parameters"].as_array()? {
        let place = own["id"]["code"].as_u64()?.checked_sub(8605)? as usize;
        *numbers.get_mut(place)? = plain(own)? * [1.0, 3600.0 * turn, 1e6].get(place / 3)?;
    }
    Some(format!("TOWGS84[{}]", numbers.map(|own| own.to_string()).join(",")))
}
