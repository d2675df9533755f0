//! The trigonometric functions in degrees. As in PostgreSQL, each is scaled to be exact at 30, 45 and 60 degrees.

/// Returns `None` if `name` is not one of them, and NaN if `operand` is out of range.
pub(super) fn apply_degree_function(name: &str, operand: f64) -> Option<f64> {
    let (sine, cosine) = compute_sine_and_cosine(operand);
    let (sine_45, cosine_45) = compute_sine_and_cosine(45.0);
    let magnitude = operand.abs();
    let (arcsine, arccosine) = if magnitude <= 0.5 {
        let angle = magnitude.asin() / 0.5_f64.asin() * 30.0;
        (angle, 90.0 - angle)
    } else {
        let angle = magnitude.acos() / 0.5_f64.acos() * 60.0;
        (90.0 - angle, angle)
    };
    Some(match name {
        "sind" => sine,
        "cosd" => cosine,
        // Adding 0 turns -0 into 0.
        "tand" => sine / cosine / (sine_45 / cosine_45) + 0.0,
        "cotd" => cosine / sine / (cosine_45 / sine_45) + 0.0,
        "asind" => arcsine.copysign(operand),
        "acosd" if operand < 0.0 => 90.0 + arcsine,
        "acosd" => arccosine,
        "atand" => operand.atan() / 1_f64.atan() * 45.0,
        _ => return None,
    })
}

fn compute_sine_and_cosine(degrees: f64) -> (f64, f64) {
    let full_angle = degrees.abs() % 360.0;
    let half_angle = full_angle.min(360.0 - full_angle);
    let angle = half_angle.min(180.0 - half_angle);
    let scale_sine = |angle: f64| angle.to_radians().sin() / 30_f64.to_radians().sin() / 2.0;
    let scale_cosine = |angle: f64| {
        1.0 - (1.0 - angle.to_radians().cos()) / (1.0 - 60_f64.to_radians().cos()) / 2.0
    };
    let sine = if angle <= 30.0 {
        scale_sine(angle)
    } else {
        scale_cosine(90.0 - angle)
    };
    let cosine = if angle <= 60.0 {
        scale_cosine(angle)
    } else {
        scale_sine(90.0 - angle)
    };
    (
        if degrees.is_sign_negative() == (full_angle > 180.0) {
            sine
        } else {
            -sine
        },
        if half_angle > 90.0 { -cosine } else { cosine },
    )
}
